# N647: `docker run --ip6` collided with its own IPv4 allocation (partly open)

**Found by.** A model acting as a tester, on commit 44cb002b.

**Symptom.** A start with `--ip6` and without `--ip` failed with "the address is in use", if the host's next free address was the partner of that `--ip6`.

**Cause.** Docker requests IPv4 first, and an `--ip6` could share only the allocation of an `--ip`.

**Failed attempt.** We let it share the latest dynamic allocation of any network. Docker does not say which pools form a network, so it then shared that of another container: [N682](n682-ip6-shares-another-networks-allocation.md). That was worse, and we undid it.

**Fix.** An `--ip6` shares a dynamic allocation only if that certainly is its own container's. From Docker 29 both requests name the container. With an older engine the driver excludes the alternatives: Docker lists no network with only IPv6, so the endpoint has made an IPv4 request, and the latest request of every other network is released or on an interface. The shared address is then pinned, so the container's next start gets another IPv4 address.

**What remains, and why.** Before Docker 29, the start still fails while a container of another network is between its request and its interface, or if a network has only IPv6. Let networks A and B each request an IPv4 address, and an `--ip6` then name the partner of B's. The calls are equal whether its IPv6 pool belongs to A or to B: a PoolID is in no answer of Docker's API, and the endpoint is listed only after the reply. Sharing is N682 in the first case. Inferring the network from the order of the `RequestPool` calls was not built: it fails for concurrent creations and for existing networks.

**Tests.** `TestIPv6AddressSharesTheAllocationThatItsEndpointHasJustGot`, formerly the expected failure, the others of `pairs_test.go`, and `TestDockerIPv6AddressIsThePartnerOfADynamicAddress` with Docker 28. The requests of Docker 29 were only mocked. `TestIPv6AddressSharesItsAllocationBesideAnUnnamedConcurrentStart` is the expected failure.

**Cost.** Only a start with such a collision pays: one query of Docker, and one scan for each other network with a recent start.
