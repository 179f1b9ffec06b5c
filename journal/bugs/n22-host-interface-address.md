# N22: a virtual IP on a host is allocated by its owner

A model acting as a tester found it. A host-network container added an address that another host owned. That host gave it to a container, and `check` passed.

## Cause

`selectConfigured` ignored unowned addresses of the host's own namespace, because hosts may share a bridge's old gateway.

## Fix

They are claimed like a container's. If the owner answers that `interface/ADDRESS` holds the address, it is a shared gateway, and the gate only repeats the question with later scans. A command that meets a new host address waits for the first answer, so that `check` and `leave` never see a shared gateway as a finding.

## Tests

`TestHostAddressIsClaimedFromItsOwner`, `TestHostAddressNeedsNoProtectionWhileAnotherHostHasImportedIt`, `TestVirtualAddressOfAHostIsNotAllocatedByItsOwner`.

## Cost

Such a command takes one claim and one scan longer. A virtual IP without a reservation now fails `check`. So did a shared gateway while its owner was unreachable, until N187's fix.
