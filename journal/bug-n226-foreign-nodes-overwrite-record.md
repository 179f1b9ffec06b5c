# N226: refused nodes of an earlier cluster overwrote the emptied record

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** After `helm upgrade --force-replace`, two refused nodes recorded their earlier cluster and gave 6 duplicates. Every node of the current cluster turned NotReady.

**Cause.** The controller replaces unready pods first, and a new pod did not know of the refusal. It restored the record before the real members saw their mounts change.

**Fix.** A refused node saves the recorded ID, and until the record names its own cluster it neither serves nor writes the record. Any other node that starts with an empty record waits for the ready pods to restore it.

**Alternatives.** Waiting without a timeout can deadlock: a ready member restores the record only if it has a neighbour, and an agent of a80d4a5 never does.

**Test.** `TestRefusedNodeStaysRefusedWhileTheRecordIsEmpty`, `TestStartingNodeWaitsForReadyPodsToRestoreTheRecord`.

**Cost.** While the record is empty and another pod is ready, a start waits up to 2 minutes. Emptying a wrong record no longer corrects it. A foreign node that was never refused still starts if it cannot read the record, or if no member restores it in that time (expected failure: `TestForeignNodeStaysUnreadyWhileTheRecordIsDeleted`).
