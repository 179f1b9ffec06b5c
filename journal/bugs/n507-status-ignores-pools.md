# N507: CNI STATUS ignored pools

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** STATUS succeeded although every ADD of the network was refused, as long as any pool had a free address.

**Cause.** The plugin read counts that add up all pools.

**Fix.** In a cluster with pools, it asks the daemon about the network's pool. A full host searches that pool as a request would. A network whose pods select their own pools keeps the sum, because a failed STATUS would stop the pods of every pool.

**Test.** `TestStatusJudgesThePoolOfItsNetwork`.

**Cost.** One more request for each STATUS. A host that is asked about a pool uses it, and so holds a reserve of it.
