# N187: a shared old gateway blocks recover and reclaim

A model acting as a tester found it. The host that held `interface/ADDRESS` was destroyed. After one scan on a survivor, both commands refused.

## Cause

The fix of N22 forgot that the address was shared after one unanswered claim.

## Fix

Only the owner's answer changes that. A restart would lose the answer, and restarts are usual before `recover`. So in a cluster that has finished an import, the host's addresses of the first scan count as shared until their owner answers otherwise.

A shared address now stays gated, without a finding. If a host that has it takes over the space, it is therefore never free.

A successor that lacked the address could still allocate it. So a host now reserves the address in the plan when the owner's answer shows that it is shared. Reserving it in `reclaim` instead would have missed the fence hook, and `recover` cannot change the plan before it releases.

That reservation is static since [N270](bug-n270-moved-host-address-reserved.md), so a request could still name the address. From cluster version 4 it has a mark that refuses such a request. A host also repeats its claim as soon as the ring shows a new owner, and not at its next scan up to 75 s later.

A host remembers that answer until the reservation has the mark. So it sets the mark as soon as the version is raised, and repeats a failed request even after the owner is lost. Setting the mark without any such answer was tried, and caused [N315](bug-n315-virtual-ip-marked-as-shared.md). Inside a wider static reservation, the marked one is nested, and outlasts the wider one.

## Tests

`TestHostAddressStaysSharedWhileItsOwnerIsSilent`, `TestHostAddressThatIsAddedAfterAnImportIsNotPresumedShared`, `TestSharedGatewayStaysUnusedAfterItsOwnerIsReclaimed`, `TestSharedGatewayIsReservedUntilNoInterfaceHasIt`, `TestRequestForASharedGatewayIsRefusedAfterItsOwnerIsReclaimed`, `TestUnreservedSharedGatewayIsClaimedAsSoonAsItHasANewOwner`, `TestRequestForASharedGatewayIsRefusedJustAfterTheRaise`, `TestRequestForASharedGatewayIsRefusedInsideAStaticReservation`, and the mutations `request-gets-shared-gateway`, `raise-does-not-mark-gateway` and `static-reservation-hides-gateway`. One in seven schedules of the campaign has a shared gateway. `TestSharedGatewayStaysUnusedIfItsOwnerIsLostBeforeItsReservation` is expected to fail.

## Cost

The end of a migration needs `unreserve` for a shared gateway, which [checks the interfaces](bug-n319-unreserve-frees-shared-gateway.md). No container can request the address before that, except below cluster version 4. The plan and a plan change each have one more field.

The reservation needs one answer of the owner after the import or the upgrade, normally within 75 s, and the deciding site's quorum. If the owner is lost before that, a successor can allocate the address until the claim of a host that has it arrives. Without that answer, a shared gateway looks like an address that a container of the silent host has too, and a reservation would hide that duplicate from `check`. The count of gated addresses omits those of other owners.

After the raise to version 4, the mark needs one round of the deciding site. A gateway that was released before its hosts last restarted gets none.
