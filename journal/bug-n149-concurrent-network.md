# N149: a concurrent network left `--aux-address` unreserved

A model acting as a tester found it. The remaining addresses were allocated to the network alone.

**Cause.** Any new network counted as the end of the creation.

**Fix.** A network does not count if it lists other subnets, or an auxiliary address that this pool has not requested. One with the same subnet and no other auxiliary address still counts: it can be this network, and the other guess would give a container a reserved address.

**Test.** `TestOnlyANetworkThatCanHaveThePoolEndsItsCreation`.

**Cost.** None.

**Remainder.** Its expected failure is `TestConcurrentNetworkWithTheSameSubnetPreventsNoReservation`.
