# N715: replacing hosts one at a time ended the quorum of retired sites

**Found by.** A tester (a model), on real daemons, in 3 of 3 runs. The attempt at [N696](n696-rounds-of-retired-sites.md), 0e3ef3fc, caused it; commit 6a547762 does not have it.

**Symptom.** 160 sites had joined and left. Three of the six remaining hosts were destroyed 9 s apart, each after `reclaim --destroyed` of the previous one had succeeded. 85 of the empty domains lost their quorum. `check`, `reserve`, `block add`, `drain` and `leave` then failed until `recover`.

**Cause.** That attempt delayed the rounds of an empty domain by 0.1 s for each domain before it, also the round that replaces a destroyed voter. `reclaim` returned before those rounds, so the domain lost a second voter first.

**Fix.** The attempt is undone.

**Test.** `TestRetiredSitesKeepTheirQuorumWhenHostsAreReplacedOneAtATime` fails with the attempt.

**Cost.** N696 is open in full.
