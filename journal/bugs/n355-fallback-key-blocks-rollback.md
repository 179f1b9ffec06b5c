# N355: fallback daemons with a wrong key blocked the rollback

**Found by.** A model that acted as a tester, on the unchanged chart of 6a0398d2. It is a regression from the fix of N331.

**Symptom.** An upgrade with a wrong `cidr` and `keySecret` had halted, and two nodes rebooted. `helm rollback` never completed, and those nodes stayed split from the rest.

**Cause.** A fallback has the keys of its own pod, so the two linked to each other. Their pods now outlast their deletion, and the correct successor took a daemon with a neighbor as the reference for its key.

**Fix.** A file in the runtime directory marks the running daemon as a fallback. Beside one, a pod with the Secret of the last ready pod skips the comparison, and must still reach a peer. A match with a fallback does not count as a checked key.

**Test.** `TestRollbackReplacesFallbacksThatShareAWrongKey`.

**Cost.** None. If every node has rebooted, [N228](n228-rollback-refuses-correct-key.md) applies.
