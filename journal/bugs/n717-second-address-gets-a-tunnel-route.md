# N717: containers did not reach the second address of a member's name

**Found by.** A tester (a model), on real daemons. The first fix of N697 caused it; commit 6a547762 does not have it.

**Symptom.** A member advertised a name with two A records, the second on another interface or on a NAT gateway. Containers of other hosts got no reply from that address. Its link's MTU could also lower the tunnel's.

**Cause.** One list of members' addresses decides which senders are admitted, which destinations get a tunnel route, and which links are uplinks. The fix added every address of a name to it.

**Fix.** That half of the fix is undone, because this bug needs no fault and breaks a set-up that worked.

**Test.** `TestSecondAddressOfANameGetsNoTunnelRoute` fails with commit 0b247f7a. The tester's script passes.

**Cost.** N697 is open for a name with several addresses.
