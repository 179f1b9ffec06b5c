# N191: a migrated host cannot join under a new identity

A model acting as a tester found it. A host kept the old allocator's bridge for its imported containers. After `reset` it stayed `joining`.

## Cause

The fix of N86 ended the tolerance for such bridges with the import.

## Fix

The tolerance continues for a host whose name and machine ID are in a member table.

## Tests

`TestHostWithAnOverlappingNetworkDoesNotJoinAfterAnImport`.

## Cost

In a migrated cluster, a new machine with a member's name and machine ID is tolerated too.
