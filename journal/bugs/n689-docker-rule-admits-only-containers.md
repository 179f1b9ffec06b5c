# N689: the manual's rule for Docker admitted only containers

**Found by.** A model, from one failure of `TestDuplicateDockerContainerLosesItsInterface` in CI.

**Symptom.** On a Docker host that was set up as `docs/routing.md` said, other hosts did not reach the containers, and `status` kept its notice on the chain `FORWARD`. Containers reached each other.

**Cause.** Docker sets the policy of `FORWARD` to `DROP` only if it enables forwarding itself, as it does on a host where it starts first. The manual's rule accepted only packets with both addresses in the block. In the tests, the daemon nearly always enabled forwarding a few milliseconds before Docker started, so they ran with the policy `ACCEPT`. When Docker was first, the policy also cut the two other hosts apart, because the test's switch is a bridge in Docker's namespace. They then had no quorum for `reclaim`.

**Fix.** The manual gives the two rules that the notice recommends. They follow Docker's own, so its isolation between networks still applies.

**Test.** `startRoutedDockerd` always sets the policy `DROP`, exempts the switch, and runs the manual's commands. With that policy and the former rule, both tests `TestDockerContainersKeepTheirAddress...` fail. Without the exemption, the test above fails as it did in CI. Only Docker Engine 20.10 was run.

**Cost.** None.
