# N372: each restart repeats the wait for a first grant (open)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A host had booted with a new IP address, and no peer had space. For 5 s after each restart of its daemon, starts took up to 1.45 s beside free addresses. None was refused.

**Cause.** That is part of the fix of [K7](k7-clone-of-cut-off-host.md).

**Failed attempt.** Without the wait after a restart, the start was served at once, but `TestCloneThatRestartsBeforeItsFirstGrantAllocatesNoDuplicate` got a duplicate.

**Why it stays.** The host's files are the same as those of a clone that has restarted before its first grant, which must wait. A stored mark that one whole wait has passed would separate the two. That changes a stored format, and was not built. The first wait would remain: P3 forbids it for a host with a new address, P1 requires it for a clone, and both have the same inputs.

**Expected to fail.** `TestHostWithANewEndpointAllocatesAtOnceAfterARestart`.
