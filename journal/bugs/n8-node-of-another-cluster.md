# N8: a node of another cluster served pods

**Found.** A model acting as a tester found it. A node missed the clean-up before a reinstallation. It logged the mismatch, turned ready and gave duplicates.

**Cause.** The ID that the node had saved took precedence over the record.

**Fix.** The record takes precedence. The daemon gets it as `cluster-id`, and so refuses the other state. The agent removes the network configuration and names the remedy. The mounted record applies if the API server is slow at boot, and shows a later change too.

**Test.** `TestMemberRestoresEmptiedObjectsAndServesOnlyInTheRecordedCluster`, `TestTheRecordOverridesASavedClusterID`. `TestAClusterThatMayHaveServedIsNeverReset` now also expects the daemon to stop.

**Cost.** A wrong ID in the ConfigMap stops every daemon until it is corrected. No state is lost.
