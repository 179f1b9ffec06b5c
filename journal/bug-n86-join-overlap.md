# N86: a host with an overlapping network joins

A model acting as a tester found it. A host joined although it had a bridge inside the block after a finished import, or was on a network that contains the block.

## Cause

The tolerance for the old allocator's bridges never ended. A network around the block showed only as a route, which a joiner does not read.

## Fix

The tolerance ends with the import, except for former members (N191).

A network around the block remains undetected. Refusing it unless a member's endpoint was on it caused N185, and was undone.

A foreign bridge with exactly the block's gateway and prefix length remains undetected. The documents tell operators to prepare their containers' bridge with those values, and the kernel shows the same for both.

## Tests

`TestHostWithAnOverlappingNetworkDoesNotJoinAfterAnImport`. `TestBridgeOfAnotherAllocatorWithTheBlocksGatewayIsAFinding` and `TestHostDoesNotJoinOnAnUnacceptedNetworkAroundTheBlock` are expected to fail.

## Cost

Such a host now waits until the network is removed or reserved.
