# N593: CNI STATUS took a released static address

**Found by.** A model acting as a tester of the fix of [N507](n507-status-ignores-pools.md), which caused it. No release has it.

**Symptom.** The only free address of a pool was pinned to another host, and a STATUS moved it. STATUS also failed for a pool that was one static reservation.

**Cause.** As for [N590](n590-status-takes-pool-addresses.md), STATUS searched like a request, and its last resort takes pinned addresses. No count includes a static reservation.

**Fix.** In a cluster with pools, STATUS only reads counts, also for the default pool. It succeeds for a pool that has only static reservations.

**Tests.** `TestStatusTakesNoAddressOfAPool`, `TestStatusJudgesThePoolOfItsNetwork`.

**Cost.** While the counts are missing, as on the small side of a split, STATUS succeeds in such a cluster as long as the host has a neighbor.
