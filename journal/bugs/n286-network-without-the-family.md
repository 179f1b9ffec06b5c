# N286: a network without IPv6 left IPv6 `--aux-address` values unreserved

**Found by.** A model that read the code. Another reproduced it with dockerd 20.10.

**Symptom.** An IPv4-only network with another subnet was created during the creation of a dual-stack one. Only 3 of the latter's 100 IPv6 auxiliary addresses were reserved.

**Cause.** A listed network without any subnet of the pool's family counted as the pool's network, which [ends the creation](n149-concurrent-network.md).

**Fix.** Such a network does not count if Docker lists that family as disabled.

**Tests.** `TestConcurrentDockerNetworkWithoutIPv6PreventsNoIPv6Reservation` runs dockerd. The opposite case, an IPv6-only network, needs Docker 28. It was checked against the source of 28.3.3, and has only the unit test `TestNetworkWithoutARemotePoolEndsNoCreation`.

**Cost.** None.
