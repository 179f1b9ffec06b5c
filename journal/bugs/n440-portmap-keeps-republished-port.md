# N440: a mapping of `portmap` precedes a later one of `ringlet-veth`

**Open.** A container that commit 4c224661 attached, or one with `portmap` in its chain, keeps its host port when a later container publishes the same one. The later container gets it when the earlier one stops. Between two containers of 4c224661 the earlier one keeps it too, as a run of that commit's plugin showed.

**Cause.** `portmap`'s rules have the NAT priority -100, and [Ringlet's](../port-mappings.md) -99.

| Option | Why not |
|---|---|
| Priority -101 | It also precedes kube-proxy, so a pod's host port could take a Service's traffic. That was CVE-2019-9946 in `portmap`. |
| Delete the earlier mapping | It takes the port from a running container for good, also after the later one has stopped. |
| A second pair of base chains at -101, for only the ports that `portmap` has | Correct. But each ADD with a port would list and decode the port matches of `portmap`'s three backends, on a path that barely meets its latency target. |
| The same, with a set of contested ports that leads to the chain `mappings` | It needs no rule for each container, which the DEL of commit 6a547762 would leave behind. But on those ports the mappings precede kube-proxy, against the manual, and still do not follow the order of three containers, since `portmap`'s rules have no time. |

**Failed attempts.** Two were run as rules in a network namespace, with stand-ins for a NodePort and for `portmap`'s chain.

| Attempt | Result |
|---|---|
| Priority -101 | The later container got the port, but a host port also took the NodePort. |
| A `RETURN` for that port at the head of `CNI-HOSTPORT-DNAT` | The later container got the port, and the NodePort stayed. But a removal of only Ringlet's rules, as by the DEL of commit 6a547762, left the port refused while the earlier container ran. It would also hide a still later mapping of `portmap`, and needs an edit of each of that plugin's three backends. |

kube-proxy and `portmap` share one chain of iptables, so no priority lies between them, and `portmap`'s rules have no time. Any fixed order is therefore wrong for one order of the starts. The manual states the current one.

**Test.** `TestLaterContainerTakesAHostPortFromPortmap` is an expected failure.
