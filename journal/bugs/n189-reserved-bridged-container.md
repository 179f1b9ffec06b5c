# N189: connections to a bridged container with a reserved address are masqueraded

A model acting as a tester found it. The container saw its neighbour as the gateway.

## Cause

The fix of N69 exempted only output interfaces named `veth*`.

## Fix

A reserved destination is exempt too if it leaves through a bridge and its next hop is a reserved address, as it is on the bridge's own link. An excluded one is always masqueraded, since no container has it. The first fix lacked the condition on the next hop, so a bridge as the uplink ended masquerading towards every reserved machine.

A router with a reserved address had the same effect, since no single rule can compare the next hop with the destination. The chain `next_hop` now compares them bit by bit. That costs up to 64 rules per family, which only the first packet of such a connection traverses.

## Tests

`TestBridgedContainerWithAReservedAddressSeesItsClientsAddress`, and `TestMasqueradeCoversAReservedMachineBehindABridgeUplink`, whose last step is expected to fail.

## What remains

A machine on the bridge's own link has the same route and interface as a bridged container, so no rule at this hook tells them apart. The host's allocations do not either, since another allocator's containers have none. A scan does find those in namespaces, but only after they have started, and no virtual machine on the bridge; rules from its results were not tried. Masquerading on every bridge that is also an uplink would bring this bug back for the containers on such a bridge. Before Linux 5.1, which cannot match a bridge, any link counts. That path was not run on such a kernel.

**Failed attempt.** A prototype masqueraded a reserved address once the neighbour table and the bridge's forwarding table placed it behind the uplink's port. With a machine and a container on one bridge, it was right about both from the second flow on. The first datagram still reached the machine with the container's source. No order of rules avoids that: the kernel fixes a flow's translation before it resolves the neighbour, so the port is unknown for a machine that has been silent. The prototype was dropped, since it leaves a wrong first connection, and the daemon would have to follow every neighbour event.
