# N29: an `--ip6` shared and released another container's allocation

A model acting as a tester found it. It was the partner of a running container's `--ip`.

**Cause.** Any earlier `--ip` could be paired, and either release freed the allocation.

**Fix.** Only the latest IPv4 request of a pool pairs, and only until a scan has found its container. Docker does not say which pools form a network, so a shared allocation also lasts until both addresses are released.

**Test.** `TestIPv6AddressSharesOnlyTheAllocationOfItsEndpoint` and `TestSharedAllocationLastsUntilBothAddressesAreReleased`.

**Cost.** Such an `--ip6` is refused as in use.
