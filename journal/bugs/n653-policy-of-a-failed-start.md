# N653: a pod whose start had failed could use a revoked pool

**Found by.** A model acting as a tester, by reading commit 44cb002b. A unit test confirmed it.

**Symptom.** A pod's start failed, as in a full pool. Its namespace then lost that pool, and the node lost the API server. The next attempt used the earlier policy.

**Cause.** The agent counted a pod as served once it had answered its request for the policy.

**Fix.** A new or changed policy is pending until the daemon lists an allocation of that pod. A pending one is neither repeated nor saved.

**Test.** The pod `failed` of `TestOnlyAServedPodStartsWithoutTheAPIServer`.

**Cost.** In a cluster with pools, the agent lists the allocations once a second while a pod is starting. A sandbox that ends within that second needs the API server for its restart.
