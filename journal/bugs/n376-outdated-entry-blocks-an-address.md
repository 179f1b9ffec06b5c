# N376: an outdated unowned entry blocks a static address (open)

**Found by.** A model that acted as a tester, on real daemons.

**Symptom.** A host had another host's address during a round, and was then rolled back with the voters. The owner refused that address although nobody had it any more, until those hosts were upgraded again.

**Cause.** Since the fix of [N327](n327-two-holders.md), an owner allocates no listed address. An earlier release's round copies the list unchanged. A split or a lost quorum also keeps the update from the owner.

**Failed attempt.** An owner that ignored the lists of other domains served the request during the split. But an address that a container still had became free in `TestTakeoverInAnotherSiteProtectsEveryInheritedAddress` and `TestSuccessorInAnotherDomainKeepsTheAddressOfAnUnseenGrant`. A reachable holder could withdraw its entry without a round, but that needs a new message, and was not built.

**Why it stays.** The owner has the same inputs as if the holder still used the address. Ignoring the list below cluster version 4 would trade this refusal for a duplicate.

**Expected to fail.** `TestOwnerAllocatesAnAddressWhoseListedHolderHasReleasedIt`, which uses a split.
