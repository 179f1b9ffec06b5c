# N86: a host with an overlapping network joins

A model acting as a tester found it. A host joined although it had a bridge inside the block after a finished import, or was on a network that contains the block.

## Cause

The tolerance for the old allocator's bridges never ended. A network around the block showed only as a route, which a joiner does not read.

## Fix

The tolerance ends with the import, except for former members (N191).

A first fix refused a network around the block unless a member's endpoint was on it. That caused N185, and was undone. From cluster version 4, the genesis and the plan record each block for which the operator has accepted no route. A joiner refuses the route to one of its interfaces' networks that contains such a block. `init --allow-routed` on that host accepts it. For an older block, or one with an import, nothing shows whether the operator has accepted the network, so it is not checked.

A foreign bridge with exactly the block's gateway and prefix length remains undetected. The documents tell operators to prepare their containers' bridge with those values, and the kernel shows the same for both.

## Tests

`TestHostWithAnOverlappingNetworkDoesNotJoinAfterAnImport`. `TestHostDoesNotJoinOnAnUnacceptedNetworkAroundTheBlock`, `TestJoinerWaitsOnlyOnAnUnacceptedNetworkAroundABlock`. `TestBridgeOfAnotherAllocatorWithTheBlocksGatewayIsAFinding` and `TestJoinerWaitsOnANetworkAroundABlockOfAnEarlierVersion` are expected to fail.

## Cost

Such a host now waits until the network is removed, reserved or accepted. The genesis, a block's entry and a plan change have one more optional field.
