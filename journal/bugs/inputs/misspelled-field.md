# A misspelled field made a click, and HTTP errors advised options

**Symptom.** `"evnt_type": "purchase"` was saved as a click. A negative `value` over HTTP got the advice to set `--value-column`.

**Cause.** Unknown keys are ignored, because exports have many. And files and requests share one validation, whose messages were single strings.

**Fix.** If `event_type` or `timestamp` is absent, a name at an edit distance of 1 is an error. A similarity ratio would also match `element_type` and `event_subtype`.
An error's advice about options is a separate attribute, which the problem document omits.

**Cost.** An unrelated column such as `event_types` needs `--event-type-column -`.

**Test.** tests/events/test_error_advice.py.
