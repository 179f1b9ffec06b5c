# K26: a host that cannot scan blocks commands

The documents and the journal listed it as a limit. `block add` and `reclaim` are refused while one reachable host has no complete scan, and a flood of mounts delays a host's reuse.

## Cause

The guards and the gate need a complete scan.

## Fix

None is possible for a daemon that the kernel gives no descriptor or no mount table. It has the same inputs whether or not a new namespace has one of the addresses, and in the first case proceeding gives a duplicate. An earlier scan says nothing about later namespaces. The refusal names the host. The one cause that could be told apart, address changes in a container, is fixed with N63.

## Tests

`TestUnusedBlockIsAddedAlthoughAHostCannotScan` is expected to fail.

## Cost

None.
