# N187: a shared old gateway blocks recover and reclaim

A model acting as a tester found it. The host that held `interface/ADDRESS` was destroyed. After one scan on a survivor, both commands refused.

## Cause

The fix of N22 forgot that the address was shared after one unanswered claim.

## Fix

Only the owner's answer changes that. A restart would lose the answer, and restarts are usual before `recover`. So in a cluster that has finished an import, the host's addresses of the first scan count as shared until their owner answers otherwise.

A shared address now stays gated, without a finding. If a host that has it takes over the space, it is therefore never free.

## Tests

`TestHostAddressStaysSharedWhileItsOwnerIsSilent`, `TestHostAddressThatIsAddedAfterAnImportIsNotPresumedShared`. `TestSharedGatewayStaysUnusedAfterItsOwnerIsReclaimed` is expected to fail.

## Cost

A successor that lacks the address can allocate it until another host's next scan has claimed it, normally within 75 s. The same holds for a virtual IP that a migrated host had at its start, if its owner has been silent since. The count of gated addresses now omits those of other owners.
