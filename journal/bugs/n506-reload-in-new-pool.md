# N506: after `pool add`, a network reload detached a container

**Found by.** A model that acted as a tester, on 6a547762.

**Symptom.** `podman network reload` left a running container without an interface, if its address had become a pool's.

**Cause.** The reload's ADD names the address, but no pool. It was checked like a new container's.

**Fix.** For 10 s after a release, the same ID and namespace may take the address back although it is in a pool, as for [N243](n243-reload-detaches-container.md). A container of a draining pool is still refused, since `pool remove` may have found that pool empty between the two calls.

**Test.** `TestNetworkReloadKeepsAnAddressThatIsReservedOrInAPool`.

**Cost.** `pool add` and `lookup` name such a container for 10 s after its release. A first version did not, and also permitted the reload if the pool was added between the two calls, so the command could have missed a container in its CIDR. That reload is refused.
