# N498: a node that booted started pods with its old pool policy

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** A pod ran outside its pool, and a namespace whose access had been withdrawn got an address of the pool.

**Cause.** The policy was a copy in the network configuration, which outlasts a reboot.

**Fix.** The plugin asks the agent, which reads the API server for each pod. Without an answer, only a pod that the node has served starts.

**Test.** `TestStartFollowsTheAPIServerInsteadOfAStaleWatch`, `TestOnlyAServedPodStartsWithoutTheAPIServer`, `TestRebootedNodeWithoutTheAPIServerWaitsForThePlanOfItsPeers`, and the step "API server outage" of `TestNamespacesAndPodsUseTheChartsPools`.

**Cost.** See [the policy's source](../kubernetes-pool-policy.md).
