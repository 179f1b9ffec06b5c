# N548: replies to an unmasqueraded container were translated

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** With a static route for a pool to one host, the pool's containers behind the tunnel could not connect to outside servers.

**Cause.** That host sees only the replies. It took each for a new connection, and gave it its own source.

**Fix.** A UDP datagram, or a TCP segment without SYN, keeps its source if it is for an unmasqueraded container and has no destination NAT. The receiver's strict reverse path rule accepts it from the tunnel.

**Test.** `TestRoutedReplyKeepsItsSourceAndTimeToLive`.

**Rejected.** Keeping the source of inbound TCP connections too would break them where the network drops the container's direct reply.

**Cost.** The first datagram of an inbound UDP flow looks like a reply, so that flow now needs a network that carries the container's source. A host on 6a547762 with a strict `rp_filter` drops it until its upgrade.
