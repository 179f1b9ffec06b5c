# N319: an early `unreserve` freed a shared gateway

**Found by.** A model that reviewed the changed tests, in the simulator. The fix of [N270](n270-moved-host-address-reserved.md) had caused it, and had removed the assertion.

**Symptom.** `release interface/ADDRESS` and `unreserve` both succeeded while another host still had the address. If the owner's interface lacked it, the next container could get it.

**Cause.** The guard of `unreserve` covered no static reservation, and inspections omitted shared addresses. The other host's claim protected the address only if its previous claim was 10 s old.

**Fix.** A host that has such an address without owning it reports it, and `unreserve` is refused. A virtual IP that has moved belongs to its new host after the release, so its reservation can still end. A reservation from below cluster version 4 has no mark, so in a migrated cluster the guard covers every static reservation.

**Alternative.** A claim at once after the `unreserve` would leave a round trip's window. It would also renew the reservation before an operator could replace it with a wider one. It was not built.

**Test.** `TestSharedGatewayStaysUnusedAfterAnEarlyUnreserve`, `TestSharedGatewayStaysUnusedAfterAnUnreserveBelowVersion4`, and the mutations `unreserve-frees-shared-gateway` and `unreserve-frees-unmarked-gateway`.

**Cost.** While a host is silent, ending such a reservation needs `--skip-silent`.
