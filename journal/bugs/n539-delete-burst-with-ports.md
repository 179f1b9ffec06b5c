# N539: a burst of DELs with published ports took minutes

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** On 4 cores, 500 simultaneous DELs took at most 1 s without ports, and 4.7 s with 4 ports each. With 20 each they took up to 150 s, and 531 s of CPU.

**Cause.** All containers' mappings were rules of one chain, one for each port. A DEL listed them all to find its own, and again after each commit that interrupted the dump. [N540](n540-port-range-stalls-scan.md), [N543](n543-port-range-costs-cpu.md) and [N544](n544-other-commits-fail-delete.md) had the same cause.

**Fix.** A DEL finds its rules by the name of its chain and by their handles. [The design](../port-chains.md) has the options, the measurements and the costs.

**Tests.** `TestDeleteDoesNotListThePortRangeOfAnotherContainer` and `TestAddAndDeleteDoNotListTheRulesOfOtherContainers`. They count heap allocations, which follow the listed rules and do not depend on the load.
