# N292: a shared gateway blocked commands once its allocation had ended

**Found by.** A model that acted as a tester. The fix of [N270](n270-moved-host-address-reserved.md) had caused it.

**Symptom.** The importer of a gateway of five hosts released it, or was reclaimed. `check` then failed for the others, and their `leave` and the reclaim of the next owner were refused.

**Cause.** An address counted as shared only while another host had the allocation `interface/ADDRESS`. A static reservation, unlike the earlier kind, did not end the findings.

**Fix.** One rule holds whoever owns the address: on a host's own interface, it is shared while that allocation or its reservation exists, unless another allocation has it. The reservation has a mark from cluster version 4. In a migrated cluster, any static reservation of one address counts too. An owner that leaves lets the address pass its gate, if the reservation has the mark.

**Rejected.** If the address always passed the gate, the hosts that have it would keep claiming it from each other, and move its route each time.

**Test.** `TestGatewayStaysSharedWhicheverHostOwnsIt`. The tester's script passes in both modes, and when the owner leaves. `TestNoRequestGetsAReservedGatewayWhileItsOwnersChange` sends requests while one owner after another leaves. The model `plan-shared` has the two rules of the mark; it also reaches the open case of [N187](n187-shared-gateway.md).

**Cost.** In a migrated cluster, `check` accepts a virtual IP on two hosts if it has a static reservation of its own.

**Still open.** Without the mark, the owner's `leave` is refused. The attempt to allow it gave a duplicate: [N314](n314-leave-frees-virtual-ip.md). An older owner cannot refuse a request for the address. The raise to version 4 ends the refusal, if a host that saw the allocation has not restarted since. Cluster version 1 has no reservations, so there a released gateway also blocks `reclaim` and `recover`, as 3 of 6,000 schedules showed. `recover` needs a later version, and the raise does not end that refusal. The same steps pass in a cluster that was founded at version 4.

**Narrowed.** No cluster runs below version 4 now ([minimum cluster version](../minimum-cluster-version.md)). What remains is a gateway whose allocation was released below that version, so that its reservation has no mark. It blocks `leave` until `reserve --shared`, for the reason that [N411](n411-shared-gateway-without-an-answer.md) gives. `TestOwnerOfAGatewayThatWasReleasedBelowVersion4LeavesOnceItIsReservedAsShared` has the expected failure and that workaround.
