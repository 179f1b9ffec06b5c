# N228: the key check refused the rollback to the correct key

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** Two nodes rebooted while a wrong `keySecret` had halted the rollout. `helm rollback` then halted too, and the cluster stayed split.

**Cause.** The rebooted daemons linked to each other, so the check from the fix of N76 took their key for the correct one.

**Fix.** The node saves the name of a Secret that was replaced without the check. A pod that returns to that Secret skips the check. Its daemon must still reach a peer.

**Alternatives.** Keeping such a pod unready after the reboot would also stop a node that was off during a valid change of the Secret.

**Test.** `TestRollbackRestoresTheKeyOfRebootedNodes`.

**Second fix.** An agent of a80d4a5 saves no Secret's name, so the corrected value was refused after a halted first upgrade. The name now comes from a ready pod of that release (see N227). The test is `TestCorrectedKeyIsAcceptedAfterRebootsDuringTheFirstUpgrade`.

**Failed attempt.** A pod that returns to the replaced Secret no longer had to reach a peer. The rollback then passed after every node had rebooted. But a node that had been off during a valid rotation also returned to its retired key, and was ready without any peer. `TestRollbackToARetiredKeyHaltsOnANodeThatMissedTheRotation` shows that. A split is worse than a halted rollback of a cluster that serves, so the change was dropped.

**Still open.** If no node has the original key any more, the rollback halts, because its first daemon reaches no peer. All nodes then share the other key, and serve. No fix is possible without losing the check: a node that was off during a valid rotation in another Secret has the same files and peers, and there the return to the old key is wrong and would isolate it. The files of all nodes together do differ, but a rollout between two unrelated keys would split the cluster until its end. Keep the new Secret, or copy its key into the original one. The expected failure is `TestRollbackRestoresTheKeyAfterEveryNodeHasRebooted`.

**Cost.** A field in `kubernetes-revision.json`.
