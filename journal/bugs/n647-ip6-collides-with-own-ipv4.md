# N647: `docker run --ip6` collided with its own IPv4 allocation (open)

**Found by.** A model acting as a tester, on commit 44cb002b.

**Symptom.** A start with `--ip6` and without `--ip` failed with "the address is in use", if the host's next free address was the partner of that `--ip6`.

**Cause.** Docker requests IPv4 first, and an `--ip6` could share only the allocation of an `--ip`.

**Failed attempt.** We let it share the latest dynamic allocation of any network. Docker does not say which pools form a network, so it then shared that of another container: [N682](n682-ip6-shares-another-networks-allocation.md). That was worse, and we undid it.

**Test.** `TestIPv6AddressSharesTheAllocationThatItsEndpointHasJustGot` is the expected failure.
