# N72: the daemon kept a node's old address

**Found.** A model acting as a tester found it. After a node's address changed, the node stayed ready and its pods were unreachable.

**Cause.** The kubelet sets `HOST_IP` only when the container starts.

**Fix.** When no interface has the address any more, the agent takes the new one from the Node and restarts the daemon.

**Test.** `TestDaemonFollowsTheAddressOfItsNode`.

**Cost.** The agent lists the interfaces' addresses every 2 s.
