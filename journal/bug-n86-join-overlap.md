# N86: a host with an overlapping network joins

A model acting as a tester found it. A host joined although it had a bridge inside the block after a finished import, or was on a network that contains the block.

## Cause

The tolerance for the old allocator's bridges never ended. A network around the block showed only as a route, which a joiner does not read.

## Fix

The tolerance ends with the import. A joiner refuses any attached network that overlaps the usable addresses, unless it is a containers' bridge or a member may be on it: then the operator has accepted it with `--allow-routed`.

A foreign bridge with exactly the block's gateway and prefix length remains undetected. The documents tell operators to prepare their containers' bridge with those values, and the kernel shows the same for both.

## Tests

`TestHostWithAnOverlappingNetworkDoesNotJoinAfterAnImport`. `TestBridgeOfAnotherAllocatorWithTheBlocksGatewayIsAFinding` is expected to fail.

## Cost

Such a host now waits until the network is removed or reserved.
