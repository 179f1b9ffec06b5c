# N246: two clusters that exchanged IP addresses blocked each other's reclaim

**Found by.** A model that acted as a tester, on real daemons. It is what remained of N238.

**Symptom.** Each cluster's new machine had the address of the other's dead host, and both refused `reclaim --destroyed`.

**Cause.** The fix of N238 assumed that an unrelated daemon never dials. It does if one of its own members had that endpoint.

**Fix.** The guards ignore a refused dialer whose TLS server name shows blocks that are disjoint from this cluster's, as `init` does. A member's name always covers the first block. `status` still lists the refusal.

**Test.** `TestDialerOfAClusterOnAnotherBlockBlocksNoReclaim`.

**Cost.** None. A dialer of an older release sends no such name, so it still counts as a possible member.
