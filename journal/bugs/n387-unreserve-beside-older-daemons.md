# N387: `unreserve` freed a gateway that hosts with an older daemon shared

**Found by.** A model that acted as a tester of the fix of [N379](n379-unreserve-around-shared-gateway.md), on real daemons.

**Symptom.** The hosts that had the gateway still ran a80d4a5. `unreserve` succeeded, and a start got the address.

**Cause.** Such a daemon does not report the gateway, and the guard took that for its absence.

**Fix.** For a change that may free a shared gateway, its scan counts as incomplete.

**What remains, and why.** An older daemon that runs `unreserve` itself makes no check, as one run on real daemons showed. Nor does its `import --finish`. During an upgrade, that host, the deciding voters and the address's owner can all run the older release. They then end the reservation, and allocate the address, without a message from any upgraded host. No change to this release can prevent that. `TestUnreserveOnAnOlderDaemonDoesNotFreeASharedGateway` is the expected failure. It simulates the older command by a request without the guard.

**Test.** `TestEarlierReleaseCannotApproveTheEndOfASharedReservation`.

**Cost.** In a migrated cluster, an upgraded host cannot end a static reservation until every reachable daemon is upgraded.

**Ended.** A daemon older than 4c224661 is no longer a peer ([minimum cluster version](../minimum-cluster-version.md)). The check of older daemons and the expected failure are deleted.
