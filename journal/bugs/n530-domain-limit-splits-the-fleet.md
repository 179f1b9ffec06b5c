# N530: concurrent foundings at the limit of domains split the fleet (open)

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** After 960 sites had joined and left, new sites joined in batches of 24. At the limit, the six permanent hosts ended with different rings, which a restart of all daemons did not repair.

**Cause.** `canFoundDomain` checks `replica.MaxDomainCount` against the founder's own replica, so concurrent founders can exceed it together. The same limit then refuses the merge, in `Replica.StoreEpoch` and `epochFetcher.requireEpochs`. Replicas with different sets of 1,024 domains never agree again. The domain of a site that has left is never removed, so it counts too.

**Next.** Apply the limit only to a founding, never to a merge of decided epochs. Older daemons refuse such a merge, so foundings need a margin until the cluster version is raised. Check every other limit on replicated data for the same mistake. No fix has been tried.

**Test.** `TestReplicasMergeDomainsThatWereFoundedConcurrentlyAtTheLimit` is expected to fail. It covers the replica's check, not that of the link.
