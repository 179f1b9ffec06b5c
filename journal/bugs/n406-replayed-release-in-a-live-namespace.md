# N406: a restart gated an old release again (partly open)

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** A namespace outlived its DEL, and later got an interface without an address. After a restart, the daemon claimed the old address from another host and kept it gated, and `check` failed.

**Cause.** As in [N405](n405-replayed-starting-release.md), the log did not show that the release had passed the gate. So the scan took the new interface for a sandbox that hides the address.

**Fix.** A release with a recorded pass no longer gets that check. It still waits for the first scan, and its flows and published ports are still removed. The pass precedes any transfer of the address in the log, so it is on disk before another host has the address.

**What remains, and why.** A log below cluster version 4 has no passes, because older releases must open it. A transfer after the pass then leaves the same allocator entries as a conflict that revokes an address which a sandbox still has. Trusting them would risk a duplicate to avoid a refusal. A crash before the pass is saved likewise keeps the address gated, but only on the host that owns it.

**Tests.** `TestRestartDoesNotReviveAReleaseThatHasPassedTheGate`, `TestRestartChecksTheNamespaceOfARevokedAddressThatWasStillGated`, and the mutation `restart-trusts-disowned-release`. `TestRestartDoesNotReviveTheReleaseOfADisownedAddressBelowVersion4` is expected to fail.

**Cost.** That of N405.
