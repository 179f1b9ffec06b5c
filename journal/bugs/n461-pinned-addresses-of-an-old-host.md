# N461: upgraded hosts did not get an old host's pinned addresses

An independent history found it in all four clusters that kept a host of 4c224661. If that host's pinned addresses were the last free ones, about half of the upgraded hosts were refused, also when they repeated the request.

**Wrong guess.** The old host's reports omit pinned addresses, so we first made the matchmakers search although every host reports. That changed nothing: they had found the addresses all along. They relayed the request, and 4c224661 rejects a direct request whose sender is not its recipient. So only the matchmakers' own starts succeeded.

Below cluster version 5, a host whose last order brought no grant now searches by itself once it accepts pinned addresses, as 4c224661 does. The reproduction went from 24 refusals in 48 starts to none. `TestUpgradedHostsGetTheLastPinnedAddressesOfAnOldHost` fails without the change.

**Cost.** Until the version is raised, a start that has waited 0.6 s can cause a search by its own host, within the budget of floods. We did not measure that in a large fleet.

**Later.** [N464](n464-relayed-last-resort.md) replaced this fix.
