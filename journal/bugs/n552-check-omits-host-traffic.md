# N552: a firewall's reverse path rule dropped hosts' traffic, and the check missed it

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** With a strict reverse path rule in the firewall, a host did not reach a container behind the tunnel, and `check --connectivity` passed.

**Cause.** A host's packet arrives on `ringlet0`, but the unmarked route to its source uses the uplink. On a shared link, a derived IPv6 source arrived on the uplink, and its route used the tunnel. The check sent only from containers.

**Fix.** A packet from a member's address gets the mark `0x40` when it leaves the tunnel, before any `raw` chain. A rule that includes the mark then finds the route of the reply. With `auto`, a neighbor's derived address is routed on the link, as its containers are. The check also sends a small packet from each host, and reports a loss that the container does not share.

**Tests.** `TestConnectivityCheckCoversTrafficFromHosts`, and the row `StrictFirewall` of `TestNetworkMatrix`.

**Cost.** One comparison of an interface's name for each arriving packet, and a set lookup for each from the tunnel. The check sends half as many packets again.

**Remainder.** A rule that ignores the mark still drops the packets, which the check reports. With `own` or `all`, the check sends from a host only in the family of its advertised address, since nothing says that it has a routed address of the other.

**Still open.** A router can send the reply to an unmasqueraded container to another host, which passes it on through the tunnel. Its source is no member, so it gets no mark, and even a rule that includes the mark drops it. A route through the tunnel for every source would end the rule's protection against forged sources there. `TestRelayedReplyToARoutedPoolPassesAStrictFirewall` is the expected failure.
