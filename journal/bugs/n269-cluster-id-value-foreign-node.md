# N269: with the value `clusterID`, a node of an earlier installation served

**Found by.** A model that acted as a tester, on the unchanged chart. The model that fixed it found the second path in the code.

**Symptom.** The chart had `clusterID`, the ConfigMap `ringlet-cluster` was deleted, and a node that had missed an uninstallation booted. Its daemon refused the state, but 4 s later the fallback ran it with the old ID. It gave 3 of 3 pods addresses of another node's pods. If the ConfigMap was empty and no pod was ready, as when a site is installed, the node also recorded the old ID.

**Cause.** With that value a node skips N226's wait for the record, because its daemon checks the ID. The fallback and the writer of the record compared IDs only with the record, and an empty one contradicts nothing.

**Fix.** Both now call `isForeignCluster`. While the record is empty, it compares with the value, unless the node is a confirmed member of this installation. Such a member keeps its fallback, since the value may be wrong.

**Test.** `TestForeignNodeObeysTheClusterIDValueWithoutARecord`, `TestMemberRunsTheFallbackDespiteAWrongClusterIDValue`.

**Cost.** If the record is empty during a first upgrade from a80d4a5 that has a wrong `clusterID`, a node without its old pod has no fallback.
