# N99: replacing a static address exceeded the deadline

A model acting as a tester found it. With syncs of 1.4 s, the answer took 2.3 s.

**Cause.** The release and the claim each had a deadline and a sync.

**Fix.** They share both: see [N115](n115-refused-claim.md). The same case now succeeds after 1.45 s.

**Test.** `TestReplacementNeedsOneSyncWithinTheDeadline`.

**Cost.** None.
