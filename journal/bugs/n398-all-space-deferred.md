# N398: no space moved ahead of demand after a fleet had booted with new addresses

**Found by.** A model that acted as a tester, on real daemons. It is a regression from the fix of [K7](k7-clone-of-cut-off-host.md).

**Symptom.** Nine hosts booted with new IP addresses. About 800 of 1,800 later starts on three of them waited for a grant.

**Cause.** Every free address was deferred, and only an urgent order gets those. An order became urgent 50 ms before its host ran out, which is too late for a transfer between sites.

**Fix.** While a host has a deferral, its orders become urgent 400 ms ahead, but never above half of its low watermark. A host whose peers have ordinary spare addresses is normally refilled before that. An idle host still takes no deferred address.

**Test.** `TestFewStartsWaitAfterAllHostsHaveBootedWithNewEndpoints`: 2 of 1,800 simulated starts are late, down from 439. With the tester's script, 1 of 1,800 waits.

**Cost.** A busy host with a deferral can take its peers' reserves earlier.

**A lead that is no bug.** That fleet serves 5.5 s after its boot. Its seeds have endpoints that no member table lists, and the documented wait among rebooted hosts is then 5 s.
