# N240: after a rollback, the deleted pod kept running its daemon

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** `helm rollback` came after a new agent had written its ready file, and before the kubelet's next probe. The new pod stayed `Terminating` and served with the rolled-back settings, while Helm reported success. The fix of N227 (0338e04) caused this.

**Cause.** A deleted pod ignored a ready pod while it ran the daemon itself. After a rollback the ready pod is the predecessor, which waits for the lock without requesting it.

**Fix.** A deleted pod also stops once every check for 10 s has shown another pod as ready. The false readiness of N227 lasted about a second.

**Test.** `TestRolledBackPodReturnsTheNodeToItsReadyPredecessor`.

**Cost.** In that case the rolled-back daemon runs about 10 s longer than before 0338e04.
