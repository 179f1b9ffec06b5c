# N662: hung disks on all matchmakers of a hub make its spokes refuse (open)

**Found by.** A model that acted as a tester reported the lead from real daemons. Another reproduced it in the simulator.

**Symptom.** All three matchmakers of a hub of nine have hung disks. A small site that runs out refuses starts for about 10 s, although the hub's other hosts and another small site have free addresses.

**Cause.** Such a matchmaker still accepts orders, and collects addresses for its export, which strands them as in N89. Its export never completes. The spoke counts every host as covered, so it does not search, and it orders from the hub before the other spoke. That lasts until the links fail and a round suspends those hosts.

**Failed attempt.** [N648's fix](n648-hub-without-quorum-blocks-its-spokes.md) forwards orders past a matchmaker whose exports have stalled, or that cannot collect. It does not help here, probably because a host with a pending write sends no frame that depends on it.

**Next.** Count a parent whose exports time out as missing, so that the search starts.

**Test.** `TestSpokeGetsAddressesWhileAllMatchmakersOfItsHubHaveHungDisks` is an expected failure.
