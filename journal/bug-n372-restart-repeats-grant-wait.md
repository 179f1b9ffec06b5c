# N372: each restart repeats the wait for a first grant (open)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A host had booted with a new IP address, and no peer had space. For 5 s after each restart of its daemon, starts took up to 1.45 s beside free addresses. None was refused.

**Cause.** That is part of the fix of [K7](bug-k7-clone-of-cut-off-host.md).

**Why it stays.** The host has the same inputs as a clone that has restarted before its first grant, which must wait: `TestCloneThatRestartsBeforeItsFirstGrantAllocatesNoDuplicate`.

**Expected to fail.** `TestHostWithANewEndpointAllocatesAtOnceAfterARestart`.
