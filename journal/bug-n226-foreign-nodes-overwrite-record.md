# N226: refused nodes of an earlier cluster overwrote the emptied record

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** After `helm upgrade --force-replace`, two refused nodes recorded their earlier cluster and gave 6 duplicates. Every node of the current cluster turned NotReady.

**Cause.** The controller replaces unready pods first, and a new pod did not know of the refusal. It restored the record before the real members saw their mounts change.

**Fix.** A refused node saves the recorded ID, and until the record names its own cluster it neither serves nor writes the record. Any other node that starts with an empty record waits for the ready pods to restore it.

**Alternatives.** Waiting without a timeout can deadlock: a ready member restores the record only if it has a neighbour, and an agent of a80d4a5 never does.

**Test.** `TestRefusedNodeStaysRefusedWhileTheRecordIsEmpty`, `TestStartingNodeWaitsForReadyPodsToRestoreTheRecord`.

**Cost.** While the record is empty and another pod is ready, a start waits up to 2 minutes. Emptying a wrong record no longer corrects it.

**Second fix.** A foreign node that was never refused still started if the record was deleted, or stayed empty for 2 minutes. A node now saves the UID of the DaemonSet under which the record last named its cluster. Under another UID it starts no daemon until the record has an ID. This cannot deadlock the members, whose UID is the current one. It costs one more request at each start. The test is `TestNodeOfAnotherInstallationWaitsWhileTheRecordIsDeleted`.

**Still open.** The old behaviour remains for the state of an earlier release, which has no UID, and for a start without an answer from the API server. In both, a true member has the same inputs and must serve. The expected failure is `TestForeignNodeStaysUnreadyWhileTheRecordIsDeleted`. While no pod is ready, any node can also fill an empty record.
