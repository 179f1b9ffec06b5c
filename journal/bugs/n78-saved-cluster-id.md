# N78: a wrong `clusterID` outlived its rollback

**Found.** A model acting as a tester found it. A node that was added under a wrong `clusterID` never joined, even after a rollback and `reset`.

**Cause.** The agent saved the ID before the daemon had joined, and preferred it to the record.

**Fix.** It saves only an ID that the daemon has joined, and the record overrides it, which also frees nodes that are stuck already.

**Test.** `TestClusterIDThatWasNeverJoinedEndsWithItsPod`, `TestTheRecordOverridesASavedClusterID`. `TestConcurrentFoundersRecordOneCluster` now reads the ID from the settings in memory.

**Cost.** None.
