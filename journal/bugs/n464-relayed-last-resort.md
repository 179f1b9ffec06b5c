# N464: a matchmaker still relayed a last resort to an old donor

**Found by.** A model, in the [independent check](../promise-check.md) of this release. It is the rest of [N461](n461-pinned-addresses-of-an-old-host.md).

**Symptom.** Below cluster version 5, the only free address was pinned on a host of 4c224661. In three sites of two hosts, upgraded hosts were refused in 4 to 7 of 15 starts.

**Cause.** N461's fix made the requester its own matchmaker. If it was a root, it could still select its sibling, which relayed the request, and 4c224661 dropped it. The sibling had also announced an export, which delayed the next last resort until after the refusal.

**Fix.** The rule belongs where the request is sent. A matchmaker that may face an old donor orders the address for itself, and passes it on, as it does for exports. N461's special case in the requester is gone, and with it the searches that it caused. The reproduction then served all 81 starts in four shapes of fleet, each after 0.6 s.

**Cost.** Until the version is raised, such an address loses its pin when it reaches the matchmaker, even if the requester fails before it gets there.

**Test.** `TestUpgradedHostsGetTheLastPinnedAddressesOfAnOldHost` now has fleets of several sites. With only N461's fix it failed in one of two runs, because the hosts' roles are random.
