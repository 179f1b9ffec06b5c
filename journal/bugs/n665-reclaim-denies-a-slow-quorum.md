# N665: `reclaim` reported "no quorum" during slow rounds

**Found by.** A model that acted as a tester, once, on real daemons with syncs of 2.5 s.

**Symptom.** `reclaim --destroyed` failed after 20 s, said that no quorum had answered, and suggested `recover`. A quorum had just answered that command.

**Cause.** The command ended with its declarations, after 15 s, and explained every such end as a missing quorum. In the simulator, that happened in 15 of 25 runs with three slow disks among five hosts, and in none of 305 with one.

**Fix.** The command then asks the voters again. If a quorum answers, it waits for up to 15 s more, without repeating the evidence. If that is too short as well, it says that the voters answer, and points to slow disks and links.

**Tests.** `TestReclaimWaitsForTheSlowRoundsOfAQuorum` and `TestReclaimReportsAQuorumThatIsLostDuringTheCommand` fail without the second probe. `TestReclaimDoesNotDenyAQuorumThatAnswers` checks the message. All 25 runs now succeed.

**Cost.** A reclaim that fails takes up to 18 s longer.
