# N549: NodePort and routed traffic got a TTL of 4

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A pod that forwards a NodePort's connections to another pod lost them.

**Cause.** Each packet from an uplink to a peer counted as relayed.

**Fix.** A packet with a destination NAT is not relayed. One from an uplink is relayed only if it has a container's or member's source, or a relay's TTL.

**Test.** `TestRoutedReplyKeepsItsSourceAndTimeToLive`.

**Cost.** On a shared link, only the TTL ends the loop of a packet whose source is outside the cluster, or is a host's derived IPv6 address.
