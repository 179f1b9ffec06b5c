# N562: a link-local BGP session changed its source after `enable-ipv6`

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A router knew a node by its link-local address. After `ringlet block enable-ipv6`, the session did not return from BIRD's next restart.

**Cause.** The daemon added the next hop `fe80::82:A.B.C.D/64` to the uplink. A new BIRD took that as its source, and the router rejected the unknown neighbor.

**Fix.** The address has the prefix length 128, so BIRD finds no neighbor in its prefix. It has no preferred lifetime, so the kernel avoids it as the source of other programs. It still answers neighbor solicitations, which is its only purpose.

**Rejected.** `source address` in the chart's configuration would leave your own BIRD, and every other program, with the bug. Replacing an existing `/64` address during the upgrade would end each session that uses it, on all nodes, and no rollout would halt. So that address keeps its length until a reboot or its deletion.

**Test.** `TestLinkLocalSessionKeepsItsSourceAfterIPv6IsEnabled`.

**Cost.** A router that knows a node by the added address needs the node's own link-local address from that reboot on.
