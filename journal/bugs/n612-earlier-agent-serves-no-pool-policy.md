# N612: after a halted rollback, a pod of 6a547762 starts no pod in a cluster with pools

**Found by.** The model that fixed [N498](n498-stale-pool-policy-after-boot.md), by reading. That fix introduced it. Another model reproduced it once on a real node, by deleting the serving pod during a halted rollback.

**Symptom.** The remaining pod runs the previous daemon, as after a reboot, and `ringlet allocate` works. But a pod's start fails with "the pod's pool is unknown, because the Kubernetes agent does not answer". After `helm upgrade` to this release, the waiting pod started.

**Cause.** The node keeps this release's plugin and network configuration, which ask the agent for the policy. The agent of 6a547762 has no such socket.

**Open.** The released agent cannot change, and the plugin has no current source of the policy without it. A default address or a saved copy would bring back N498, which turns a refusal into a wrong address. The daemon could read the API server itself, at the price of a Kubernetes client in every host's daemon.

**Test.** `TestPodStartsWhileAnAgentOfThePreviousReleaseRunsTheDaemon` is the expected failure.

**Failed attempt.** The plugin read the agent's file of served pods when no agent listened. A served pod then restarted in its pool, but a new pod was still refused. After its namespace had lost access to the pool, the served pod got an address of that pool, where the agent refuses it. That is N498 again, while the API server is reachable, so the change was dropped.

**Not tried.** The daemon, which inherits the old pod's token, could start this release's `ringlet-kubernetes` to serve the policy. Every node would have to keep that executable of 34 MB, only for a rollback that halts.
