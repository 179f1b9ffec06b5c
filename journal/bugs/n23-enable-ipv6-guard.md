# N23: `block enable-ipv6` does not see containers' IPv6 addresses

A model acting as a tester found it. The command succeeded although a container had an address of the prefix, and a new container got the same one.

## Cause

Scans read IPv6 only if the plan already had a prefix. The guard also excused an address whose IPv4 partner the host had allocated, possibly to another container.

## Fix

A scan for a command always reads both families, and no allocation explains an address that is outside the current plan.

## Tests

`TestIPv6PrefixIsRefusedWhileAContainerHasOneOfItsAddresses`.

## Cost

Scans for commands read more addresses.
