# N662: hung disks on all matchmakers of a hub make its spokes refuse (open)

**Found by.** A model that acted as a tester reported the lead from real daemons. Another reproduced it in the simulator.

**Symptom.** All three matchmakers of a hub of nine have hung disks. A small site that runs out refuses starts for about 10 s, although the hub's other hosts and another small site have free addresses.

**Cause.** Such a matchmaker still accepts orders, and collects addresses for its export, which strands them as in N89. Its export never completes. The spoke counts every host as covered, so it does not search, and it orders from the hub before the other spoke. That lasts until the links fail and a round suspends those hosts.

**Failed attempt.** [N648's fix](n648-hub-without-quorum-blocks-its-spokes.md) forwards orders past a matchmaker whose exports have stalled, or that cannot collect. It does not help here, probably because a host with a pending write sends no frame that depends on it.

**Second failed attempt.** A source of another site counted as silent while it had only accepted an urgent order, so that its hosts would be missing and the search would start. The test still failed. In the trace without that change, the spoke tries the hub's matchmakers in turn, 350 ms apart, and the first order is passed on to the other spoke only after 1.05 s. A matchmaker also always has a source in its parents, even in silent ones, so it does not search.

**Next.** A host that knows that its disk hangs should decline orders at once. Its frames wait for that disk, so the decline must be exempt from the barrier.

**Test.** `TestSpokeGetsAddressesWhileAllMatchmakersOfItsHubHaveHungDisks` is an expected failure.
