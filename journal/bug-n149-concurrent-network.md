# N149: a concurrent network left `--aux-address` unreserved

A model acting as a tester found it. The remaining addresses were allocated to the network alone.

**Cause.** Any new network counted as the end of the creation. Docker's list has no pool IDs.

**Fix.** A network does not count if it lists other subnets, an auxiliary address that this pool has not requested, or no pool of a remote driver. Networks with the same subnet cannot be told apart, so `RequestPool` waits until each earlier one is listed or has released its pool.

**Tests.** `TestConcurrentDockerNetworksReserveEveryAuxiliaryAddress` runs dockerd; 3 of its 100 addresses were reserved without the wait. The others are `TestOnlyANetworkThatCanHaveThePoolEndsItsCreation` and those in `sharedsubnet_test.go`.

**Cost.** Such networks are created one at a time, and one fails after it has waited for 20 s. Docker sends no `ReleasePool` after a crash, so a creation that has been idle for 10 s delays no other.

**Second fix.** Two cases had remained.

- Networks without `--subnet` shared one pool ID, so the removal of one ended the creation of another. Each now has its own (`TestRemovalOfAThirdNetworkPreventsNoReservation`).
- dockerd stalled for 10 s in one creation, and listed a later network first. A creation now counts those that begin while it is idle. If Docker lists some but not all of them, a request for an address can be of either kind, so the driver refuses it once. That fails a creation, and any later request is a container's. The expected failure asserted a reservation, which would give a container a reserved address if the other creation had failed. `TestStalledCreationGetsNoUnreservedAuxiliaryAddress` and `TestContainerOnAStalledNetworkGetsNoReservation` replace it.

A network also no longer counts if it lists fewer auxiliary addresses than the pool has requested. `TestDockerNetworkFromAConfigurationReservesOnlyItsAuxiliaryAddress` checks that Docker lists them even with `--config-from`.

**Still open.** The stalled network can appear in the list during the later creation, at a moment when that has requested exactly the stalled one's auxiliary addresses. The expected failure is `TestCreationReservesItsAuxiliaryAddressAfterAStalledOneIsListed`.

The driver then sees the same calls and the same list as after a first creation that failed without `ReleasePool`, a successful retry, and a container with `--ip`. By Docker's source, a wrong auxiliary address is such a failure. A reservation would give that container a reserved address. A refusal would fail a valid start after an ordinary mistake, which is far more frequent than this race.
