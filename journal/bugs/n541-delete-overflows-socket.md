# N541: the DEL of a range of ports failed with ENOBUFS

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A DEL that overlapped the daemon's removal of the same 10,000 rules failed, and its address leaked.

**Cause.** The kernel answered each missing rule with `ENOENT`, and the socket overflowed. `rtnetlink.Send` returned `ENOBUFS`, which no transaction repeats.

**Fix.** That of [N545](n545-stale-netlink-replies.md): `Send` returns the first `ENOENT`, so the transaction lists the rules again. The tester's script then had 0 failures in 8 DELs.

**Test.** `TestConflictInALargeTransactionIsRepeated`.

**Cost.** None.
