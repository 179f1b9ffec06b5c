# N491: a container injected packets into the tunnel with a segmented send

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A container without capabilities sent two datagrams in one `UDP_SEGMENT` call to a member's VXLAN port. The second was decapsulated, with an inner source of the sender's choice.

**Cause.** The sender's host dropped a forwarded packet only if its VXLAN header had Ringlet's VNI. The kernel splits the packet after that hook, and after masquerading has given it a member's source.

**Fix.** Two rules that read only addresses:

- A host drops each packet for a member's VXLAN port that it would not accept itself, whatever its payload.
- A host accepts VXLAN packets only at a member's address. Without that, the same send worked through any second address of the receiver, which the sender's host does not know.

**Rejected.** Dropping all forwarded packets for that port outside the blocks needs no rule on the receiver. But containers would lose that port on every other machine, and one client in 64,000 of a published UDP port would lose its replies.

**Test.** `TestContainerCannotHideAnEncapsulatedPacketInASegmentedSend`.

**Cost.** One comparison for each received VXLAN packet. A masqueraded UDP flow to another member's published port loses its replies if it draws the source port 6790.

**Behind a NAT gateway.** Such a host cannot tell at which local address its peers' packets arrive, so it omits the second rule, and a member that reached one of those addresses directly still carried the send. The TTL now tells the two apart: a member lowers it to 24 in each packet that it forwards to the VXLAN port, and such a host accepts only a higher one. A source port would not do, since a gateway can change it. `TestContainerCannotHideAnEncapsulatedPacketForAHostBehindANATGateway` shows it. A container's own traffic to that port passes at most 23 routers, and a member's to such a host at most 39, with the default TTL of 64. A member on 6a547762 does not lower the TTL.
