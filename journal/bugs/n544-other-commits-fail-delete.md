# N544: other programs' nftables commits fail a DEL

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** One container published 10,000 ports, and another program committed to its own table every 20 ms. The DEL of a container with one port then failed.

**Cause.** The DEL lists every mapping. A commit to any table interrupts that dump, and `hostport.runTransaction` gives up after 100 attempts. No fix was tried; [N539](n539-delete-burst-with-ports.md) has the options.

**Test.** `TestDeleteDoesNotListThePortRangeOfAnotherContainer` is an expected failure. It shows that the DEL lists the whole range. The failure itself needs a commit inside each of 100 dumps, which depends on the scheduler.
