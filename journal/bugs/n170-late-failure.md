# N170: a crash late in `minReadySeconds` passed a rollout

**Found.** A model acting as a tester found it. A daemon that crashed 22 s into the 30 s reached every node.

**Cause.** The readiness probe needs 10 to 15 s to report a failure.

**Fix.** That of [N81](n81-rollout-stalls.md): the pod turns ready only after the daemon has worked for the whole time, so no probe has to notice the crash.

**Test.** `TestPodWhoseDaemonFailsWithinMinReadyWasNeverReady`.

**Cost.** None.
