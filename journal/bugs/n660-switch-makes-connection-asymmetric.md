# N660: a reverse path rule cuts a host's connection after a switch of modes (open)

**Found by.** `TestNetworkMatrix`, which a model wrote.

**Symptom.** After a switch into or out of the tunnel, an established connection from a host or through a NodePort hangs. Its source is not the advertised address, as for IPv6 on hosts that advertise IPv4, or for a second uplink. It also takes a firewall with a strict reverse path rule, or a router that drops containers' sources. Such a firewall also drops all traffic between two hosts while only one of them has switched.

**Cause.** The connection keeps its source. Its requests follow the new route to the container, and its replies the old route to that source, so one direction uses the tunnel and the other does not.

**Attempt.** The mark of [N552](n552-check-omits-host-traffic.md) makes the path symmetric for advertised addresses, and the matrix passes for those. It cannot cover another address, because the container's host does not know which member has it.

**Options, not built.** Members could publish all their addresses, which changes the member table. A routing table for each interface could make every reverse lookup of a container's packet succeed, but would disable the operator's rule for them, and does not help at a router.

**Test.** The rows `StrictFirewall` and `TwoUplinks` of `TestNetworkMatrix` have an expected failure.

**To avoid it.** Make the rule loose for the switch, and until those connections have ended.
