# N446: the only host of a site was confirmed without a keeper's answer

**Fixed.** No release had it.

**Found by.** Campaign seed 73001038 on commit b346c10f. A host served from an image that lacked an allocation 1.7 s old, although it reached a peer that knew the count. That is within the assumptions.

**Cause.** A rebooted host waits for a successor in its own site, because those are its keepers. A host without one skipped that rule. But such a host has keepers too: its neighbors in other sites, of which a small spoke has one. After a boot it dials every site, and two hosts that were not keepers confirmed it in 63 ms.

**Fix.** `ListAdjacentNodes` returns, for the only active member of a site, the members that it dials as the gateway. The existing waits then apply. A fixed wait of 1 s was rejected: it would delay every such boot, and would not cover a fast boot that reaches no former neighbor.

**Cost.** Such a host now has the same waits after a boot as any other.

**Test.** `TestImageOfASingleHostSiteWaitsForASlowKeeper`. `model/identity/adjacent.pml` has sites of one to four hosts, and confirms an old image without `await_gateway_peer`.
