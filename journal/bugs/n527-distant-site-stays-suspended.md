# N527: a distant site stayed suspended

**Found by.** A model that acted as a tester, on real daemons of commit 6a547762.

**Symptom.** A small site behind a round trip of 1.3 to 2 s was never active, got no share of the space, and decided an epoch every 2.5 s. `recover` and `leave` failed too.

**Cause.** Its borrowed voters formed the quorum at once, and the poll ended 1.2 s later. The host's late answer changed no timer, and its re-admission started the next round.

**Fix.** A poll waits for a member of another site than the coordinator's, and for one that is being admitted, while any host has a link to it. A re-admission that arrives after its epoch has ended makes the next poll await its sender.

**Test.** `TestDistantSiteJoinsAndGetsItsShare`.

**Cost.** See [the design](../presence-checks.md#cost), which also lists the failed attempts.
