# K4: peers confirmed a donor whose grants had gone behind a split

**Found by.** The models that wrote the code had recorded it as a limit. A model that acted as a tester reproduced it on a80d4a5.

**Symptom.** A donor granted its space to a host that then stayed cut off. Its image was confirmed by the other hosts, and its next starts got the recipient's addresses.

**Cause.** No reachable host knew of the grants.

**Fix.** Partial. When a suspended host is confirmed, reclaim's rule names the suspended members that could hold an unreported grant of it. While one of them is silent, the host defers the addresses on its disk: it orders others ahead of demand, and allocates or donates the deferred ones only when it has no other. The deferral is in the log, from cluster version 4. This is a preference and no safety rule, so it has no model.

**What remains, and why.** A duplicate is still possible once the host has no other free address: in a full block, in a later split, or in a burst that outruns its grants. A claim or a repeated request that names such an address gets it too. Take a second history in which the donor and the recipient lose power when the image is taken, and the recipient stays dead. The donor's disk and all reachable hosts are equal in both. There, the addresses are the donor's free space, and P3 requires that it serves them without a peer. [N216](n216-active-row-defers-nothing.md) extends the rule to a side without a quorum. Nothing is deferred if the host boots together with a majority of the other voters, before any round.

The campaign reached this remainder in 1 of 100,000 schedules, seed 7447299. A donor granted an address to a new host whose only gossip link was to the donor, lost power 6 ms later, and was restored after 1 s. The recipient had no new link yet, so it was cut off. The schedule already required that a peer has the donor's ring. That peer must now also have another link.

**Alternatives.** The first attempt offered deferred addresses to matchmakers as spare space of the smallest class. A peer's order ahead of demand then took 16 of them while the donor held 72 others, and the test failed. Treating them as pinned addresses was not built: after a power failure that one host does not survive, starts would wait up to 1.45 s. Deferring whenever a member is unreachable was not built either, because every host of a site would then replace its space after each power failure.

**Test.** `TestRestoredDonorUsesItsEarlierSpaceLastWhileARecipientIsSilent`, `TestNoStartWaitsWhileADeferredAddressIsFree`, `TestAnyHostCanUseEveryDeferredAddress`. The remainder is the expected failure `TestRestoredDonorAllocatesNoDuplicateOnceNoOtherSpaceIsLeft`.

**Cost.** Until a host that failed with it returns or is reclaimed, a rebooted host orders space although it has some, which adds ranges. Other hosts get its deferred addresses only with urgent orders. Deferred addresses lose their reuse delay.
