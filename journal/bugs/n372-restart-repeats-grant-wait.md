# N372: each restart repeated the wait for a first grant

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A host had booted with a new IP address, and no peer had space. For 5 s after each restart of its daemon, starts took up to 1.45 s beside free addresses. None was refused.

**Cause.** That is part of the fix of [K7](k7-clone-of-cut-off-host.md). The host's files were the same as those of a clone that has restarted before its first grant, which must wait.

**Failed attempt.** Without the wait after a restart, the start was served at once, but `TestCloneThatRestartsBeforeItsFirstGrantAllocatesNoDuplicate` got a duplicate.

**Fix.** The stored deferral records that one whole wait has passed. From then on the process used deferred addresses anyway, so a restart that skips the wait risks nothing new. The next confirmation at a new endpoint clears the mark. The first wait remains: P3 forbids it for a host with a new address, P1 requires it for a clone, and both have the same inputs.

**Tests.** `TestHostWithANewEndpointAllocatesAtOnceAfterARestart` was the expected failure. `TestFinishedGrantWaitDoesNotCoverTheNextNewEndpoint` fails if the mark is not cleared.

**Cost.** One log entry, with a new key that commit 6a547762 ignores.
