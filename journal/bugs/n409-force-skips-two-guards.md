# N409: `recover --force` skipped two guards

**Found by.** A model, as a lead from reading the fix of [N360](n360-recovery-beside-a-sandbox.md). It was reproduced only in the simulator.

**Symptom.** `recover` asks for `--force` if no site has a quorum and a listed machine is silent. That run then returned the lost site's addresses beside a sandbox that might have one, and never named it.

**Cause.** One flag stood for two unrelated statements.

**Fix.** `--force` has its released meaning again. Only `--ignore-sandboxes` skips the other guard.

**Test.** `TestRecoveryRefusesBesideASandboxOfAHostThatHasLostItsState`.

**Cost.** One flag, and one optional field in the local API.
