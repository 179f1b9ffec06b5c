# N360: `recover` freed an address that a survivor's scan could not show

**Found by.** A model that acted as a tester, on real daemons. Commit a80d4a5 has it too.

**Symptom.** A survivor of a lost site had lost its state beside a running sandbox, or had `scan = "off"`. `recover` succeeded with a true inventory, and the address was allocated again.

**Cause.** The guard considered only the addresses that a scan had read.

**Fix.** Each report counts the sandboxes that no allocation explains. `recover` refuses, unless it has `--ignore-sandboxes`, if a host with one has the name of another node of a closed domain.

**Second fix.** A host without a state and with a restricted scan has the same inputs as a rebuilt machine without containers, so only the operator can tell them apart. `recover` now refuses for such a host too. That was first rejected in the belief that a fleet with restricted scans would always need `--ignore-sandboxes`. It needs it only if a machine of the lost site runs again under a new identity.

**Tests.** `TestRecoveryRefusesBesideASandboxOfAHostThatHasLostItsState`, `TestRecoveryProtectsAContainerThatARestrictedScanMisses`, `TestRecoveryAcceptsRestrictedScansOfHostsThatHaveLostNoState`, the mutation `recovery-trusts-restricted-scan`, and the tester's script.

**Cost.** One optional field in a report. A container that is just starting on a rebuilt machine can cause a refusal, after which the command must be repeated. A host with a restricted scan needs `--ignore-sandboxes` if it has the name or the machine ID of another member of the lost site, as after a rebuild or with a machine ID from an image.
