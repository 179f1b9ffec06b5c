# N81: a valid rollout stalled

**Found.** A model acting as a tester found it. With the default `minReadySeconds`, an upgrade stopped after one node, until any event on the DaemonSet. The project's tests had set the value to 0.

**Cause.** The DaemonSet controller missed the end of `minReadySeconds` of a surged pod, which is no event. Probably its queue keeps only the earliest of two timers; that was not isolated.

**Fix.** The DaemonSet has no `minReadySeconds`. The agent waits for that time after a takeover before it reports the pod as ready, which is an event.

**Test.** `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** The new pod shows as unready for those 30 s.
