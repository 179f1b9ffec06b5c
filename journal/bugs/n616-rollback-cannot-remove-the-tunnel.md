# N616: after a rollback, 6a547762 could not remove the tunnel

**Found by.** A model acting as a tester, in the fix of N550.

**Symptom.** With `own` or `all`, `check` failed, and the table `ringlet_vxlan` stayed.

**Cause.** 6a547762 took the rule of priority 82 for its own, and tried to delete it with the priority 8282.

**Fix.** The rule has the protocol 83, which 6a547762 ignores. That daemon adds and deletes its own rule.

**Test.** `TestUpgradeFromTheLatestReleaseLosesNoPacket`.

**Cost.** After a rollback, the rule of priority 82 stays until the next boot or upgrade. Without the tunnel, its table is empty.
