# N243: `podman network reload` left a container without a network

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** The reload's ADD failed if the container had disabled IPv6, or if its address had been reserved since its start.

**Cause.** Podman requests the addresses of the first result as static ones. A static IPv6 address made IPv6 mandatory, and the daemon refuses a reserved address.

**Fix for IPv6.** An IPv6 address that is requested together with its IPv4 address no longer makes IPv6 mandatory. If `ipFamilies` lists both families, `ringlet-veth` makes that exception when only the container has IPv6 disabled. A tester, also a model, found that a second reload still failed, because it requests only the IPv4 address of the first. So any static IPv4 address now suffices there.

**The first conclusion.** The reserved case was recorded as having no safe fix. A reload is an ordinary DEL, and then an ADD that names the address, in a namespace that still exists. A disconnect followed by a connect with that address makes the same calls. So the DEL must release. `lookup` then shows no holder, and the operator may give the reserved address to another machine. Ringlet cannot see that machine, so granting the ADD would create a duplicate, and break the promise that no host allocates from a reservation.

**Fix for reservations.** That argument assumed that `lookup` must show no holder at once. Now `lookup` and `reserve` name the container for 10 s after the release of a reserved address, and only during that time may the same ID and namespace take it back. Both read one deadline under the allocator's mutex. A replayed release permits nothing, because its age is unknown. Neither does a reservation that follows the release, whose command has not named the container.

**Test.** `TestStaticAddressPairDoesNotRequireIPv6` and `TestNetworkReloadWithBothFamiliesAttachesAContainerThatHasDisabledIPv6`. For reservations, `TestNetworkReloadKeepsAnAddressThatIsReservedOrInAPool` and `TestOnlyATimelyReloadTakesAReservedAddressBack`.

**Cost.** Where IPv6 is disabled, a request for both addresses gets only IPv4 instead of an error, unless `ipFamilies` lists IPv6 and the host has it disabled. A container that has itself disabled IPv6 and requests an IPv4 address gets no such error either. A reserved address shows its last container for 10 s longer. A reload still fails if the daemon restarts between its calls.
