# N376: an outdated unowned entry blocks a static address (narrowed)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A host had another host's address during a round, and was then rolled back with the voters. The owner refused that address although nobody had it any more, until those hosts were upgraded again.

**Cause.** Since the fix of [N327](n327-two-holders.md), an owner allocates no listed address. Only a round could end an entry, so a split or a lost quorum kept the update from the owner.

**Failed attempt.** An owner that ignored the lists of other domains served the request during the split. But an address that a container still had became free in `TestTakeoverInAnotherSiteProtectsEveryInheritedAddress` and `TestSuccessorInAnotherDomainKeepsTheAddressOfAnUnseenGrant`.

**Fix.** A holder whose entry stays outdated floods the addresses that its next answer to a poll would omit. Hosts ignore those in that one epoch. The withdrawal expires after 90 s unless it is repeated, and a holder that has the address again corrects it within 5 s. A unicast to the owner would not do: the address moves to the requester, which applies the same entry.

**Tests.** `TestReachableHolderWithdrawsItsEntryWithoutAQuorum` fails without the fix. The model `unowned` has the withdrawal, and a duplicate without the rule `withdraw_only_unused`.

**Cost.** One flood per such holder every 30 s, while its site has no quorum. Commit 6a547762 ignores it.

**What remains, and why.** The holder is cut off from the owner, or down. The owner then has the same inputs as if the holder still used the address. `TestOwnerAllocatesAnAddressWhoseListedHolderHasReleasedIt` is the expected failure.
