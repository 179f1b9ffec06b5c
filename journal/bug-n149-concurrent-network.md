# N149: a concurrent network left `--aux-address` unreserved

A model acting as a tester found it. The remaining addresses were allocated to the network alone.

**Cause.** Any new network counted as the end of the creation. Docker's list has no pool IDs.

**Fix.** A network does not count if it lists other subnets, an auxiliary address that this pool has not requested, or no pool of a remote driver. Networks with the same subnet cannot be told apart, so `RequestPool` waits until each earlier one is listed or has released its pool.

**Tests.** `TestConcurrentDockerNetworksReserveEveryAuxiliaryAddress` runs dockerd; 3 of its 100 addresses were reserved without the wait. The others are `TestOnlyANetworkThatCanHaveThePoolEndsItsCreation` and those in `sharedsubnet_test.go`.

**Cost.** Such networks are created one at a time, and one fails after it has waited for 20 s. Docker sends no `ReleasePool` after a crash, so a creation that has been idle for 10 s delays no other. A dockerd that stalls for longer within one creation, while it serves another, therefore keeps the old exposure. So does a network without `--subnet` if a third such network is removed during its creation, because those share one pool ID.

**Still open.** The expected failures for those two cases are `TestStalledCreationReservesItsAuxiliaryAddress` and `TestRemovalOfAThirdNetworkPreventsNoReservation`. No further fix was attempted.
