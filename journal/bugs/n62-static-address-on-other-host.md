# N62: a gone container's static address was refused on other hosts

A model acting as a tester found it. Only a request on its own host replaced it.

**Cause.** The owner answered a claim from its allocations alone.

**Fix.** It first applies the same check as for a local request, if it could grant the address.

**Test.** `TestStaticAddressOfAGoneContainerMovesToAnotherHost`.

**Cost.** The refusal of a claim waits for a scan, at most 0.4 s. The message does not say who asks, so `ringlet allocate` on another host replaces the holder too.

**Later change.** Since [N208](n208-stray-address-releases-holder.md), the message says whether a container asks.
