# N74: a halted rollout deleted working daemons

**Found.** A model acting as a tester found it. While a bad value had halted a rollout, a kubelet restart or a loss of the API server made the old pods seem unready. The DaemonSet controller replaced them, and the site started no pods.

**Cause.** Only the old pod could serve, and it obeyed its deletion.

**Fix.** A deleted pod that was ready keeps serving while its node has another Ringlet pod and none is ready. That covers every kind of bad successor, even one without an image. If the old pod is gone all the same, as after a reboot, a failing new pod runs the executable and settings of the last ready one, and stays unready.

**Second fix.** If a node reboots during the halt and the new agent cannot start at all, no Ringlet code runs on that node. So `helm upgrade` first runs a new image in a hook, on one node with a ready pod, and fails without changing the DaemonSet if the image does not start there.

**Still open.** The check does not cover a pull that fails only on other nodes or later, a rollback, or a tool that renders the chart without access to the cluster. A node then has only a container that cannot start, so only a service outside Kubernetes could help. `TestChartWithItsDefaultValuesSurvivesFaults` has the expected failure. Likewise, a wrong key is noticed only beside a running daemon.

**Test.** `TestDeletedPodServesUntilItsSuccessorIsReady`, `TestBadPodWithoutAPredecessorRunsThePreviousDaemon`, `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** The grace period is 30 days, so a hung agent needs `kubectl delete pod --now`. A pod without a successor stops up to 2 s later. An upgrade to a new image waits for one pull, and one to an absent image fails after 4 minutes.
