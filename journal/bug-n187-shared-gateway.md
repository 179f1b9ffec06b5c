# N187: a shared old gateway blocks recover and reclaim

A model acting as a tester found it. The host that held `interface/ADDRESS` was destroyed. After one scan on a survivor, both commands refused.

## Cause

The fix of N22 forgot that the address was shared after one unanswered claim.

## Fix

Only the owner's answer changes that. A restart would lose the answer, and restarts are usual before `recover`. So in a cluster that has finished an import, the host's addresses of the first scan count as shared until their owner answers otherwise.

A shared address now stays gated, without a finding. If a host that has it takes over the space, it is therefore never free.

A successor that lacked the address could still allocate it. So a host now reserves the address in the plan when the owner's answer shows that it is shared. Reserving it in `reclaim` instead would have missed the fence hook, and `recover` cannot change the plan before it releases.

That reservation is static since [N270](bug-n270-moved-host-address-reserved.md), so a request could still name the address. From cluster version 4 it has a mark that refuses such a request. A host also repeats its claim as soon as the ring shows a new owner, and not at its next scan up to 75 s later.

## Tests

`TestHostAddressStaysSharedWhileItsOwnerIsSilent`, `TestHostAddressThatIsAddedAfterAnImportIsNotPresumedShared`, `TestSharedGatewayStaysUnusedAfterItsOwnerIsReclaimed`, `TestSharedGatewayIsReservedUntilNoInterfaceHasIt`, `TestRequestForASharedGatewayIsRefusedAfterItsOwnerIsReclaimed`, `TestUnreservedSharedGatewayIsClaimedAsSoonAsItHasANewOwner`, and the mutation `request-gets-shared-gateway`. `TestSharedGatewayStaysUnusedIfItsOwnerIsLostBeforeItsReservation` is expected to fail.

## Cost

The end of a migration needs `unreserve` for a shared gateway, which [checks the interfaces](bug-n319-unreserve-frees-shared-gateway.md) from cluster version 4. No container can request the address before that, except below cluster version 4 or inside a wider static reservation.

The reservation needs one answer of the owner after the import or the upgrade, normally within 75 s, and the deciding site's quorum. If the owner is lost before that, a successor can allocate the address until the claim of a host that has it arrives. Without that answer, a shared gateway looks like an address that a container of the silent host has too, and a reservation would hide that duplicate from `check`. The count of gated addresses omits those of other owners.

After the raise to version 4, the mark needs one more answer of the owner. A model that acted as a tester released the gateway before that, and a request got it (`TestRequestForASharedGatewayIsRefusedJustAfterTheRaise` is expected to fail). Setting the mark without that answer was tried, and caused [N315](bug-n315-virtual-ip-marked-as-shared.md). A claim at the raise would shorten the interval, and was not tried.
