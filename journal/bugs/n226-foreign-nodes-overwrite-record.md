# N226: refused nodes of an earlier cluster overwrote the emptied record

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** After `helm upgrade --force-replace`, two refused nodes recorded their earlier cluster and gave 6 duplicates. Every node of the current cluster turned NotReady.

**Cause.** The controller replaces unready pods first, and a new pod did not know of the refusal. It restored the record before the real members saw their mounts change.

**Fix.** A refused node saves the recorded ID, and until the record names its own cluster it neither serves nor writes the record. Any other node that starts with an empty record waits for the ready pods to restore it.

**Alternatives.** Waiting without a timeout can deadlock: a ready member restores the record only if it has a neighbour, and an agent of a80d4a5 never does.

**Test.** `TestRefusedNodeStaysRefusedWhileTheRecordIsEmpty`, `TestStartingNodeWaitsForReadyPodsToRestoreTheRecord`.

**Cost.** While the record is empty and another pod is ready, a start waits up to 2 minutes. Emptying a wrong record no longer corrects it.

**Second fix.** A foreign node that was never refused still started if the record was deleted, or stayed empty for 2 minutes. A node now saves the UID of the DaemonSet under which the record last named its cluster. Under another UID it starts no daemon until the record has an ID. This cannot deadlock the members, whose UID is the current one. It costs one more request at each start. The test is `TestNodeOfAnotherInstallationWaitsWhileTheRecordIsDeleted`.

**Third fix.** A model that read the code found that the UID came from a request with a timeout of one second, and that the guard was skipped without it. It is now the ServiceAccount's UID, which the pod's token names, so the API server need not answer. A node without a saved UID counts as unconfirmed, unless it has another ready pod. An unconfirmed node records nothing while any pod was last reported with ready containers, as on a node that is cut off. The test is `TestForeignNodeStaysUnreadyWithoutARecord`. The cost: if the record is empty during the first upgrade from a80d4a5, and a node has lost its old pod, that node waits until an upgraded member or the operator fills the record.

**Fourth fix.** A foreign node, or the founder among new nodes, still filled an empty record while no pod's containers were ready. An earlier proof called that unavoidable, but assumed that nothing else outlasts the record. Every agent that reads an ID now copies it, with the installation's UID, to the ConfigMap `ringlet-cluster-backup`, which Helm does not manage. An unconfirmed node fills an empty record with that ID instead of its own. The tests are `TestForeignNodeIsRefusedWhileEveryMemberRestarts`, `TestNewNodeRecordsNoSecondClusterWhileEveryMemberRestarts` and `TestMemberWritesTheBackupAfterARefusalOrADeletion`. It costs one request at each start of a pod, and the permission to write that ConfigMap.

**Fifth fix.** After a reinstallation without the record, the first node with a state still filled it. We had called that unavoidable, because a new installation must continue the nodes' cluster. But the key's Secret outlasts an installation too. The backup now belongs to that Secret instead of the ServiceAccount, so one key founds one cluster, and a reinstallation continues it. Without a backup, a node with an unconfirmed state records nothing. It writes its cluster's ID to the record's field `unconfirmedClusterID`, which keeps fresh nodes from recording a second cluster beside its pods, and the operator decides with the value `clusterID`. The tests are `TestForeignNodeStaysUnreadyWhileNoPodIsReady` and `TestReinstallationWithTheSameSecretFoundsNoSecondCluster`.

**Sixth fix.** If the operator deleted both ConfigMaps, and most nodes were fresh, they recorded a new cluster beside the old nodes' running pods. Any further record could be deleted too, but the pods are what matters. So the founder lists all pods, and waits while one has an address of the block, unless `import` is set. With one old node whose Ringlet pod was absent and three new ones, 6a547762 founded a second cluster, and this release did not. The test is the case "a pod is in the block" of `TestOnlyAnUnfoundedClusterHasAFounder`. It costs one list at the founding, and the agent's permission to list the pods of all namespaces, which shows their specifications.

**Remains.** Pods that the API server does not know, as after the deletion of their Node, or those of another Kubernetes cluster. That is [K8](k8-second-init.md): the founder sees what the first nodes of a new cluster see. The expected failure is `TestNoClusterIsFoundedBesideAPodOfADeletedNode`.
