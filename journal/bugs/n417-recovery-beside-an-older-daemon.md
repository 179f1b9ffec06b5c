# N417: `recover` trusted a survivor that could not report its sandboxes

**Found by.** A model that acted as a tester of the fix of [N360](n360-recovery-beside-a-sandbox.md), on real daemons.

**Symptom.** The survivor ran a80d4a5, and had lost its state beside a sandbox. `recover` succeeded, and the address was allocated again.

**Cause.** The guard took the absent count of sandboxes for zero.

**Fix.** Such a host counts as one with a restricted scan.

**Test.** `TestRecoveryProtectsAContainerThatARestrictedScanMisses`, and the tester's script.

**Cost.** A machine of the lost site that is rebuilt with an older release needs an upgrade or `--ignore-sandboxes`.
