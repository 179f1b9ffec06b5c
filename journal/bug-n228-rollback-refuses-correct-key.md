# N228: the key check refused the rollback to the correct key

**Found by.** A model that acted as a tester, on the unchanged chart of 47f5172.

**Symptom.** Two nodes rebooted while a wrong `keySecret` had halted the rollout. `helm rollback` then halted too, and the cluster stayed split.

**Cause.** The rebooted daemons linked to each other, so the check from the fix of N76 took their key for the correct one.

**Fix.** The node saves the name of a Secret that was replaced without the check. A pod that returns to that Secret skips the check. Its daemon must still reach a peer.

**Alternatives.** Keeping such a pod unready after the reboot would also stop a node that was off during a valid change of the Secret.

**Test.** `TestRollbackRestoresTheKeyOfRebootedNodes`.

**Cost.** A field in `kubernetes-revision.json`. If no node has the correct key any more, or the halted upgrade was the first from a80d4a5, the pods with the wrong key must be deleted with `--now`, and their successors too.
