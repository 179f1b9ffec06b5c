# N315: a failover made a static reservation refuse every request

**Found by.** A model that acted as a tester. The fix of [N292](n292-shared-gateway-after-release.md) had caused it.

**Symptom.** In a migrated cluster, two hosts briefly had a reserved virtual IP. Every later request for it got `address_in_use`, while `reservations` printed "on request".

**Cause.** The second host marked the reservation as shared after any answer that named a holder.

**Fix.** Only an answer that names the allocation `interface/ADDRESS` leads to the mark. `reservations` and the API show it.

**Tests.** `TestVirtualIPThatTwoHostsHadCanBeRequestedAfterwards`, and the tester's script.

**Cost.** A gateway that was released below cluster version 4 gets the mark only from a daemon that has run since before the release.
