# N562: a link-local BGP session changes its source after `enable-ipv6`

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** A router knew a node by its link-local address. After `ringlet block enable-ipv6`, the session did not return from BIRD's next restart.

**Cause.** The daemon adds the link-local next hop `fe80::82:A.B.C.D` to the uplink. A new BIRD takes that as its source, and the router rejects the unknown neighbor.

**Option, not built.** Set `source address` to the uplink's other link-local address. That would break each session whose router already knows the node by the added address.

**Test.** `TestLinkLocalSessionKeepsItsSourceAfterIPv6IsEnabled` is an expected failure.
