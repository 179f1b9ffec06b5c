# N121: a new node replaced the cluster's key

**Found.** A model acting as a tester found it. With the Secret and the record emptied, a new node generated a key. Every daemon loaded it, and refused the members of other sites.

**Cause.** An empty Secret and record were taken for a new cluster.

**Fix.** No key is generated while a pod shows that a cluster exists. A connected member of the recorded cluster writes its keys back to an emptied Secret.

**Test.** `TestMemberRestoresEmptiedObjectsAndServesOnlyInTheRecordedCluster`, `TestPodThatWasCutOffWhileReadyPreventsANewClusterAndANewKey`.

**Cost.** None.
