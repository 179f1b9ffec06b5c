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

**Third fix.** The stalled network could appear in the list during a later creation, at a moment when that had requested exactly the stalled one's auxiliary addresses. The driver then sees the same calls and list as after a failed creation without `ReleasePool`, a successful retry, and a container with `--ip`.

- Docker passes `com.docker.network.endpoint.name` with every request of an endpoint, and no option with an auxiliary address. The source of 28.5.2 lacks that, and that of API version 1.52, which is Docker 29, has it. On such an engine the option decides, and creations do not wait for each other. The engine's version is read at each such request. Putting it in the pool ID was rejected: after a downgrade, every `--ip` would count as auxiliary, and two containers could get one address.
- On an older engine, a creation now also counts the stalled ones before it, and an ambiguous request is refused once. That alone would refuse a valid `docker run --ip` after an ordinary mistake, so the request passes if Docker lists a container with that static address. That list needs no lock of the starting container.

**Tests.** `TestCreationReservesItsAuxiliaryAddressAfterAStalledOneIsListed`, which was the expected failure, `TestOlderEngineGetsNoUnreservedAuxiliaryAddressAfterAStalledCreation`, `TestEngineThatStopsNamingEndpointsGetsNoReservedAddress`, and `TestDockerStaticAddressWorksAfterAFailedCreation` with dockerd 20.10. The tests of auxiliary addresses also passed with a dockerd built from `github.com/moby/moby/v2` at `v2.0.0-beta.14`, which CI does not run.

**What remains.** Before Docker 29, a third creation that begins while the stalled network is listed and the second is not ends the second too early. Its remaining auxiliary addresses are then allocated to that network alone, so they stay unique while it exists.

**Expected failure.** `TestThirdCreationAfterAStalledOnePreventsNoReservation` shows what remains.
