# N217: an original lost its allocations after its clone was confirmed

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** A clone was confirmed while its original was cut off. After the heal the original lost its identity and its 13 allocations, as on a80d4a5. A reclaim of that identity then reissued those that no interface showed.

**Cause.** The clone has answered a round, which proves that the original's log is incomplete. The host then set everything aside. It cannot keep the identity: the clone may have given away addresses that the original still counts as free, and has voted under it.

**Fix.** A confirmed state that proves stale passes its allocations to the next state, through a synced file (`node/inheritance.go`). The new identity holds them without owning them, as a host does after false evidence, and claims them back. If the clone still runs, it grants each that it has not used. `reclaim` and `recover` now refuse to take over an address that a reachable host holds in that way, which also protects a host after false evidence.

A second tester found that an original which had booted behind the cut still lost everything, because its state was only provisional. Such a state now passes on the allocations that it has served during its boot. Earlier ones may be a snapshot's, whose containers are gone or elsewhere.

A third tester lost those again by deleting the runtime directory, which alone held the phase. The log now records the boot in which a state became provisional, until it is confirmed: `TestProvisionalOriginalKeepsItsAllocationsWithoutItsRuntimeDirectory`. A backup of a provisional state that is restored in the same boot therefore passes on its outdated allocations too.

A confirmed original that restarted without its runtime directory, and proved stale before it served again, passed on nothing. The log now records the boot of a confirmation too. Such a state passes on its allocations if its own epoch has it at its current endpoint, and the peers' epoch at another: `TestConfirmedOriginalKeepsItsAllocationsWithoutItsRuntimeDirectory`. A first version also accepted a disk without a row, and the daemon's tests of restored images failed. A backup of this boot is still mistaken for an original if the host's endpoint has changed and changed back.

That original still passed on nothing if no epoch had the clone at another endpoint. Its files and its peers then show the same as for a backup that was restored within the boot, whose allocations may have been released. So any rule either loses an allocation or undoes a release. A loss can give a duplicate, while an undone release only holds an address and raises an alarm. So a state that was confirmed in this boot now passes on every allocation, and the test of endpoints is deleted: `TestOriginalKeepsItsAllocationsAfterACloneAtItsEndpoint` and `TestBackupOfTheCurrentBootHoldsAReleasedAddressWithoutReturningIt`.

**What remains** is part of K7. If the clone has ended too, no host can grant the addresses. The allocations are listed and their addresses are not reused, but a repeated request gets `address_in_use`, and the conflict alarm stays until they are released or the clone's identity is reclaimed. That takeover [gives them to the original](n294-inherited-addresses-reissued.md). Before the evidence, no host can tell an ended clone from one that is cut off and has allocated them, so an answer could confirm a duplicate.

**The campaign.** Seed 620015864, 1 of 100,000, was the first to inherit an allocation, and failed in the simulator's own checks. They took the predecessor's record for one that supersedes the successor, and gave the fence hook true evidence while the inherited containers ran. The simulator now withholds that evidence until the successor has answered a round. The check that no two hosts hold an address is unchanged.

**Tests.** `TestOriginalKeepsItsAllocationsAfterItsCloneWasConfirmed`, in the simulator and on real daemons, `TestProvisionalOriginalKeepsTheAllocationsOfItsBoot` and `TestOriginalGetsItsAddressesBackFromARunningClone`. `TestOriginalAnswersARepeatedRequestAfterItsCloneHasEnded` is the expected failure of K7.

**Cost.** Below cluster version 4, the old identity can be reclaimed only after those allocations are released. A restored image that was confirmed and proves stale later passes on its outdated allocations too, until they are collected or released.
