# N37: a container takes other hosts' addresses from a private network

A model acting as a tester found it. An unprivileged container put the block's addresses on the loopback interface of a nested namespace. Its host claimed them all, and other hosts refused every start. VPNs and nested networks did the same by accident, failed `check` and blocked `reclaim`.

## Cause

An address was private only if it matched one of three known layouts. A private address that the host owned was gated too, so refills would have drained the block even with more layouts.

## Fix

The default is reversed. `netns/topology.go` follows bridges, veth pairs and parent interfaces from the holder, and protects the address only if they lead to the host's namespace or to a network card. The last step needs privileges on the host. The search visits each interface once and translates a peer ID with one request, which also removes the quadratic `isPrivate`.

A private holder now matters only for an allocation without a recorded namespace, and never if its namespace belongs to another user namespace. Otherwise one nested namespace would keep every released address gated.

A dump by peer ID would give all links in one numbering, but gives the host a peer ID in itself, and in a host that is itself a container it discovers the neighbours. It remains the fallback for a namespace without a path.

## Tests

`TestScanReportsTheAddressesThatReachTheHostsNetwork`, `TestScanReportsNetworksInsideContainersAsPrivate`, `TestUnprivilegedNamespaceTakesNoAddress`. Older tests modelled a container as a namespace without any link to the host; they now connect it.

## Cost

A scan reads the links of each namespace that has an unexplained address of the block. A container with `CAP_NET_ADMIN` can still take addresses by putting them on its own connected interface, where they would be real duplicates.

This fix caused N184. Since that was fixed, a VPN on an open Ethernet tap takes its address again, unless its namespace is unprivileged. No scan can fix both. A VPN client in the container whose server bridges its frames to a network elsewhere, and the same client whose server bridges them to the containers' network, leave the same state in this kernel. Ignoring the address gives a duplicate in the second case. `TestScanIgnoresAnAddressOnTheOpenTapOfAContainersVPN` is expected to fail.
