# N118: a pod captured the daemon's peer port

A model acting as a tester found it. An unprivileged pod with `hostPort: 6790` received its node's peer connections.

**Cause.** `portmap` translates a port before a local listener sees it, and the chart cannot declare the port, because a surge pod would not be scheduled.

**Fix.** For a container with published ports, `ringlet-veth` asks the daemon for its TCP listeners, and refuses a mapping that would divert one.

**Test.** `TestContainerCannotPublishAPortOfTheDaemon`.

**Cost.** One more local request for such a container. A `portmap` that is its own entry of a chain is not checked, and a pod that already has the port keeps it until it restarts.

**Second fix, for a chained `portmap`.** No plugin sees the later entries of its chain, so the mapping cannot be refused. The daemon makes it harmless instead: an nftables rule ahead of `portmap` translates each arriving connection for the peer port to its own destination, and the kernel's first translation is final. `TestChainedPortMappingCannotTakeThePeerPort` connects from another namespace. Its earlier form asserted that no mapping exists, which no plugin of Ringlet can ensure.

The rule would turn on connection tracking, so it waits until the host has a CNI attachment, `portmap` and a NAT hook. (Waiting for a tracked flow failed: a refused connection leaves none.) It is checked every 5 s. An operator's own destination NAT of the peer port no longer applies. The metrics port is not exempt, because under IPVS a Service's address is local and may use that port. Putting the rule into the masquerading table was rejected, because it would miss hosts without `masquerade`.
