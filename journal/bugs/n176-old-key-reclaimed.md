# N176: a running host with an old key was reclaimed

**Found by.** A model that acted as a tester of the fix of N148, on real daemons.

**Symptom.** `reclaim --destroyed` accepted a host that had missed a key rotation, and whose connections were being refused: 5 duplicates.

**Cause.** Such a dialer never states its endpoint, and its source port matched none.

**Fix.** The guard compares its IP address with that of the declared host's endpoint, unless a reachable member has that address too. [N220](n220-old-key-with-name.md) covers an endpoint that is a name.

**Test.** `TestReclaimIsRefusedWhileTheHostDialsWithAnotherKey`.

**Cost.** As for N148.
