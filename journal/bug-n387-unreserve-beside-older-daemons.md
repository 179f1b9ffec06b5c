# N387: `unreserve` freed a gateway that hosts with an older daemon shared

**Found by.** A model that acted as a tester of the fix of [N379](bug-n379-unreserve-around-shared-gateway.md), on real daemons.

**Symptom.** The hosts that had the gateway still ran a80d4a5. `unreserve` succeeded, and a start got the address.

**Cause.** Such a daemon does not report the gateway, and the guard took that for its absence.

**Fix.** For a change that may free a shared gateway, its scan counts as incomplete.

**What remains.** An older daemon that runs the command itself makes no check, as one run on real daemons showed. That has no expected failure.

**Test.** `TestEarlierReleaseCannotApproveTheEndOfASharedReservation`.

**Cost.** In a migrated cluster, an upgraded host cannot end a static reservation until every reachable daemon is upgraded.
