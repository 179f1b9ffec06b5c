# N544: other programs' nftables commits failed a DEL

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** One container published 10,000 ports, and another program committed to its own table every 20 ms. The DEL of a container with one port then failed.

**Cause.** The DEL listed every mapping. A commit to any table interrupts that dump, and `hostport.runTransaction` gave up after 100 attempts.

**Fix.** A DEL [dumps only its own chain](../port-chains.md), which no other commit shifts, so it ignores an interruption. In the same case it took 20 ms.

**Test.** `TestDeleteDoesNotListThePortRangeOfAnotherContainer`. The failure itself needs a commit inside each of 100 dumps, which depends on the scheduler.
