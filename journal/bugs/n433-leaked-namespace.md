# N433: a Podman container with a user namespace could not start again

**Symptom.** When such a container exits under `--restart`, Podman 4.3 leaks its network namespace, and sends ADD from a new one without a DEL. The daemon refused that ADD, because the old namespace had the address. Podman's DEL named the new namespace, so it changed nothing, and every later `podman start` failed in the same way. With `host-local`, that DEL releases the address by ID, and the next start succeeds.

**Options.**
- Let a DEL from any namespace end the attachment, as `host-local` does. Nomad sends the same two commands for a running task after a restart of its agent, and that task would lose its network.
- Release the old address and assign another. The old one would stay gated until a reboot, and a static address would never return.
- Tell the two cases apart. The commands are equal, but Nomad's old namespace has a process, and Podman's has none.

**Fix.** The third. After a refusal, either plugin deletes the interface in the allocation's namespace, if it has the address and no thread of the host is in that namespace, and asks again. The daemon's scan still decides, so uniqueness does not depend on the search for threads. The first restart now succeeds, which it does not with `host-local`.

**Cost.** Only a refused ADD reads `/proc`. A namespace that only sockets of outside processes use counts as leaked.

**Tests.** `TestRepeatedAddTakesItsAddressFromANamespaceWithoutProcesses`. `TestRepeatedAddInAnotherNamespace` and `TestVethRepeatedAddKeepsTheAttachment` represented a running container by a namespace without a process, and now start one.
