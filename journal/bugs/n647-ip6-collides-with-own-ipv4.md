# N647: `docker run --ip6` collided with its own IPv4 allocation

**Found by.** A model acting as a tester, on commit 44cb002b.

**Symptom.** A start with `--ip6` and without `--ip` failed with "the address is in use", if the host's next free address was the partner of that `--ip6`.

**Cause.** Docker requests IPv4 first, and an `--ip6` could share only the allocation of an `--ip`.

**Fix.** It also shares the latest dynamic allocation of a network, unless a scan has found its container or another IPv6 request has followed it. As in [N29](n29-ip6-shares-allocation.md), the allocation lasts until both addresses are released, so even a wrong pairing gives no duplicate.

**Test.** `TestIPv6AddressSharesTheAllocationThatItsEndpointHasJustGot`.

**Cost.** None. Docker does not say which pools form a network, so the collision can still occur if another network's IPv6 request arrives between the two of that start. A retry then works.
