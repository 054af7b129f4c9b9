# `helm upgrade` mixed releases

- **Found by:** an independent model-run review of the code and the manual (Y15).
- **Symptom:** The chart rolled every role but storage, although the manual asks for a full stop.
- **Cause:** The chart had no way to stop the nodes, and didn't treat a new image differently from a new setting.
- **Fix:** `stopped=true` removes all pods. The chart looks up the StatefulSets, and refuses another image while they
  have pods, unless it equals `rollingImage`.
- **Cost:** An upgrade takes two `helm upgrade` commands.
- **Test:** `tests/cli/test_helm_chart.py`, with helm and a mock API server. It is skipped without helm. No real
  Kubernetes cluster ran it.
