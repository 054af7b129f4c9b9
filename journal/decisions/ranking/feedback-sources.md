# Dislikes, carts, `repeat` and `fresh`

**Its dislikes are superseded by [impressions and dislikes](impressions-and-dislikes.md). The rest is not in the product yet.**
`experiments/feedback-sources.patch` adds dislikes, with exclusion by type, cart weights and both sources. Single runs of the patch:

| Case | Result |
| --- | --- |
| Simulated feed, `fresh_share` 0 and 0.1 | 27.5% and 100% of the uploads shown, at an engagement of 0.174 and 0.172 |
| A film with 50 dislikes | The first candidate of no user |
| A cart's overlap with the home feed | 7 to 16% on grocery and 24 to 35% on rees46, by the weight's exponent |

Its `fresh` relies on a replay of all attribute records, in the order of registration. Versions now hold the attributes, without that order or any time,
so an upload can't be told from an old item with few users. A build would have to store registration times.

Five tests fail with it. Two in test_feedback_events.py expect a live `value` to weigh more than it does. One finds a crash of the quality
stage on a log without engagements. The others are the reference comparison with dislikes, and the OpenAPI conformance.
