# N71: an import routes unclaimed addresses

A model acting as a tester found it. During an import, a `leave`, or the rewrite of an exported address, made hosts route whole ranges and cut off the old allocator's containers. A running container that the input lacked got no route.

## Cause

Every record other than a takeover counted as claimed. Only allocations were published.

## Fix

Bit 20 of a record's counter marks addresses that have moved without a claim. A write may raise the counter by any amount, so the merge, the formats and older daemons are unaffected. A leaving host sets the mark, a claim clears it, and a rewrite keeps it and joins only ranges that agree. `import` also publishes the gated addresses.

Refusing `leave` during an import was rejected, because an operator needs it for a host that will not migrate. The counter's parity was rejected, because it would misread the records of an import that began under an earlier release.

## Tests

`TestImportRoutesOnlyTheAddressesOfContainers`, `TestRewriteDuringAnImportKeepsClaimedAndUnclaimedAddressesApart`.

## Cost

Such a record is two bytes longer. A daemon of an earlier release still routes it.
