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

**Remainder.** A host whose advertised address is on a NAT gateway cannot tell at which local address its peers' packets arrive, so it omits the second rule. A member that reaches one of its local addresses without passing a gateway can still carry such a send. The receiver cannot drop it, because the gateway's packets arrive at the same address. The sender could, if members published their local addresses. The expected failure is `TestContainerCannotHideAnEncapsulatedPacketForAHostBehindANATGateway`.
