# N507: CNI STATUS ignored pools

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** STATUS succeeded although every ADD of the network was refused, as long as any pool had a free address.

**Cause.** The plugin read counts that add up all pools.

**Fix.** In a cluster with pools, it asks the daemon about the network's pool. A full host reads the counts of that pool. A network whose pods select their own pools keeps the sum, because a failed STATUS would stop the pods of every pool.

**Test.** `TestStatusJudgesThePoolOfItsNetwork`.

**Cost.** One more request for each STATUS. A host that has never used a full pool has no counts of it, so its STATUS fails only after its first ADD. The first version searched as a request does, which caused [N590](n590-status-takes-pool-addresses.md) and [N593](n593-status-takes-static-address.md).
