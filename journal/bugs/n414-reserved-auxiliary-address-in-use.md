# N414: Docker accepted a reserved `--aux-address` that a container had (partly open)

**Found by.** A model that acted as a tester of the fix of [N342](n342-interrupted-unreserve.md), with a real dockerd. a80d4a5 has the bug too.

**Symptom.** `reserve` had named a container with the address, or had exited with 2 because the owner was cut off. The creation of a network with that `--aux-address` then succeeded.

**Cause.** The driver made no lookup for an address that the local plan reserved.

**Fix.** It makes the lookup, and refuses if a container has the address.

**What remains, and why.** It accepts the address if the owner does not answer. The host then has the same inputs whether or not a container has it. A refusal would keep every new host from creating its network for a whole split.

The first version also refused a local Docker allocation without a name or from another engine, which failed two tests with a real dockerd. That can be a former auxiliary address, so it is accepted. Collection names a container's allocation after a second.

**Tests.** `TestReservedAuxiliaryAddressOfAContainerIsRefused`. `TestReservedAuxiliaryAddressOfASilentHostsContainerIsRefused` is expected to fail.

**Cost.** One lookup per reserved address of a new network.

**Narrowed.** For 30 s after any unanswered check, the driver skipped the lookup even if the owner was reachable. It now always asks, and waits up to 0.5 s in that time (`TestSilentOwnerOfOneAuxiliaryAddressHidesNoContainerOfAnother`). A cut-off host spends that on each reserved address.

**An unnamed local container.** The driver now scans before it accepts the address of such an allocation, and refuses if another namespace than the host's has it. An auxiliary address is on no such interface. `TestReservedAuxiliaryAddressOfAnUnnamedContainerIsRefused` shows it with a real dockerd. That costs one scan, only in this case. Between the driver's reply and Docker's configuration of the interface, or with a restricted scan, the allocation still equals an auxiliary address: the calls were equal, and no interface shows it.
