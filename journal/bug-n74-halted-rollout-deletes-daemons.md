# N74: a halted rollout deleted working daemons

**Found.** A model acting as a tester found it. While a bad value had halted a rollout, a kubelet restart or a loss of the API server made the old pods seem unready. The DaemonSet controller replaced them, and the site started no pods.

**Cause.** Only the old pod could serve, and it obeyed its deletion.

**Fix.** A deleted pod that was ready keeps serving while its node has another Ringlet pod and none is ready. That covers every kind of bad successor, even one without an image. If the old pod is gone all the same, as after a reboot, a failing new pod runs the executable and settings of the last ready one, and stays unready.

**Still open.** If a node reboots during the halt and the new agent cannot start at all, as with an image that cannot be pulled, no Ringlet code runs on that node. Only a service outside Kubernetes could help. `TestChartWithItsDefaultValuesSurvivesFaults` has the expected failure. Likewise, a wrong key is noticed only beside a running daemon.

**Test.** `TestDeletedPodServesUntilItsSuccessorIsReady`, `TestBadPodWithoutAPredecessorRunsThePreviousDaemon`, `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** The grace period is 30 days, so a hung agent needs `kubectl delete pod --now`. A pod without a successor stops up to 2 s later.
