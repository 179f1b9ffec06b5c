# N360: `recover` freed an address that a survivor's scan could not show (partly open)

**Found by.** A model that acted as a tester, on real daemons. Commit a80d4a5 has it too.

**Symptom.** A survivor of a lost site had lost its state beside a running sandbox, or had `scan = "off"`. `recover` succeeded with a true inventory, and the address was allocated again.

**Cause.** The guard considered only the addresses that a scan had read.

**Fix.** Each report counts the sandboxes that no allocation explains. `recover` refuses, unless it has `--force`, if a host with one has the name of another node of a closed domain.

**What remains, and why.** A host without a state and with a restricted scan has the same inputs as a rebuilt machine without containers, for which the recovery must finish. Refusing for every such host was not built: a fleet with restricted scans would always need `--force`.

**Test.** `TestRecoveryRefusesBesideASandboxOfAHostThatHasLostItsState`, and the tester's script. `TestRecoveryProtectsAContainerThatARestrictedScanMisses` is the expected failure.

**Cost.** One optional field in a report. A container that is just starting on a rebuilt machine can cause a refusal, after which the command must be repeated.
