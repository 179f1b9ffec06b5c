# N7: an emptied ConfigMap permitted a second cluster

**Found.** A model acting as a tester found it. `helm upgrade --force-replace` emptied `ringlet-cluster`. In a later split, new nodes founded a second cluster.

**Cause.** A member never looked at the record again, and the founder took an unready pod for one that had never served.

**Fix.** The pod mounts the record, and a member restores it when the mount is empty. No node founds while any Ringlet pod has the condition `ContainersReady`, which Kubernetes leaves set on a cut-off node. So the order of the split and the emptying does not matter.

**Rejected.** Polling the record would cost requests from every node for good. A Helm `lookup` does not work in `helm template`, and a rollback would remove the field.

**Test.** `TestMemberRestoresEmptiedObjectsAndServesOnlyInTheRecordedCluster`, `TestPodThatWasCutOffWhileReadyPreventsANewClusterAndANewKey`, `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** The role may list the pods of its namespace. After a complete uninstallation, the Node of a dead machine must be deleted before a new cluster is founded.
