# N243: `podman network reload` left a container without a network

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** The reload's ADD failed if the container had disabled IPv6, or if its address had been reserved since its start.

**Cause.** Podman requests the addresses of the first result as static ones. A static IPv6 address made IPv6 mandatory, and the daemon refuses a reserved address.

**Fix.** Partial. An IPv6 address that is requested together with its IPv4 address no longer makes IPv6 mandatory. If `ipFamilies` lists both families, `ringlet-veth` makes that exception when only the container has IPv6 disabled. A tester, also a model, found that a second reload still failed, because it requests only the IPv4 address of the first. So any static IPv4 address now suffices there.

**Alternatives.** The reserved case has no safe fix. A reload is an ordinary DEL, and then an ADD that names the address, in a namespace that still exists. A disconnect followed by a connect with that address makes the same calls. So the DEL must release. `lookup` then shows no holder, and the operator may give the reserved address to another machine. Ringlet cannot see that machine, so granting the ADD would create a duplicate, and break the promise that no host allocates from a reservation.

**Test.** `TestStaticAddressPairDoesNotRequireIPv6` and `TestNetworkReloadWithBothFamiliesAttachesAContainerThatHasDisabledIPv6`. The expected failure is `TestNetworkReloadKeepsAReservedAddress`.

**Cost.** Where IPv6 is disabled, a request for both addresses gets only IPv4 instead of an error, unless `ipFamilies` lists IPv6 and the host has it disabled. A container that has itself disabled IPv6 and requests an IPv4 address gets no such error either.
