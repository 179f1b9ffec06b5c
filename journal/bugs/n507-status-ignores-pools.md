# N507: CNI STATUS ignored pools

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** STATUS succeeded although every ADD of the network was refused, as long as any pool had a free address.

**Cause.** The plugin read counts that add up all pools.

**Fix.** In a cluster with pools, it asks the daemon about the network's pool. A full host searches the default pool as a request would, and reads the counts of a named one. A network whose pods select their own pools keeps the sum, because a failed STATUS would stop the pods of every pool.

**Test.** `TestStatusJudgesThePoolOfItsNetwork`.

**Cost.** One more request for each STATUS. A host that has never used a full pool has no counts of it, so its STATUS fails only after its first ADD. The first version searched named pools too, which caused [N590](n590-status-takes-pool-addresses.md).
