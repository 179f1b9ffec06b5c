# N118: a pod captured the daemon's peer port

A model acting as a tester found it. An unprivileged pod with `hostPort: 6790` received its node's peer connections.

**Cause.** `portmap` translates a port before a local listener sees it, and the chart cannot declare the port, because a surge pod would not be scheduled.

**Fix.** For a container with published ports, `ringlet-veth` asks the daemon for its TCP listeners, and refuses a mapping that would divert one.

**Test.** `TestContainerCannotPublishAPortOfTheDaemon`.

**Cost.** One more local request for such a container. A `portmap` that is its own entry of a chain is not checked, and a pod that already has the port keeps it until it restarts.
