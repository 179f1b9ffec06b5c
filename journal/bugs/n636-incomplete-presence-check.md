# N636: a slow coordinator never fenced a destroyed host

**Found by.** A model, with schedule seed 461 on an unlanded change of c7f87a9c. It has not been shown on real daemons.

**Symptom.** The coordinator's syncs took 2.5 s, and the round trip to a borrowed voter 1.6 s. Every round left the destroyed host suspended, and every `reclaim --destroyed` ended with "no round recorded the evidence".

**Cause.** A presence check is complete two round trips after its latest flood, and a round trip took 4.6 s with the syncs. Inviting further voters flooded it again after 3.5 s. So it needed 12.7 s, but the poll ended 12 s after the first flood. The host was still undetermined, so the round dropped the evidence, and the next round repeated the same timing.

**Fix.** A poll waits up to 12 s more while a declared host is undetermined. The conditions for an absent host are unchanged. In 64 simulated runs at or near the manual's limits, 6 fenced nothing in 5 minutes. With the fix, the slowest took 26 s.

**Test.** `TestSlowCoordinatorFencesADestroyedHost`, which fails without the fix.

**Cost.** A round with evidence whose check never completes lasts 24 s instead of 12 s. At these latencies, `reclaim` can still time out after 15 s, before the round has recorded the evidence.
