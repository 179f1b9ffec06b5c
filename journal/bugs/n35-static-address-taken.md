# N35: ordinary starts took static addresses

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** Without a fault, ordinary starts got the static addresses of stopped containers while peers had free ones: slowly, in a burst, and in a Docker subnet.

**Cause.** The allocator took a pinned address as soon as the *host* had no other. Refill counted pinned addresses as free, so a host with many of them never ordered space.

**Fix.** `Allocate` and `AllocateIn` never return a pinned address, and refill does not count them. Only the queue of waiting requests takes one, with `AllocatePinned`, at the moment when it would otherwise refuse. A host that is the only member, or has had no link for 1.5 s, takes it at once, so that it still answers from its own space within 10 ms.

**Alternatives.** Taking a local pinned address after 600 ms, like a peer's, would lose it whenever a grant takes longer, as with a paused donor or a slow disk.

**Test.** The first four tests of `protocol/claims/static_test.go`.

**Cost.** When the reachable hosts have only pinned addresses left, a start waits 0.6 s for a peer's or 1.45 s for a local one. A cut-off host waits 0.85 s until its links have timed out, and while a released address waits for a scan.
