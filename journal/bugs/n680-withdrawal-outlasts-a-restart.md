# N680: a restarted holder never corrected its withdrawal

**Found by.** A model as tester, on real daemons. The fix of [N376](n376-outdated-entry-blocks-an-address.md) caused it.

**Symptom.** In a site without a quorum, a host withdrew its entry for an address. Its interface then got that address again, and its daemon restarted. For up to 90 s the owner could give the address to a container: a duplicate.

**Cause.** What the holder had sent was only in memory. A correction that found no flood budget was not repeated either.

**Fix.** A new process assumes that it has withdrawn all of its entry. A correction is due for as long as the last withdrawal has an address that the current one lacks.

**Test.** `TestReachableHolderWithdrawsItsEntryWithoutAQuorum` gives a duplicate without the fix. The tester's script passes. The model has no address that returns to an interface.

**Cost.** One flood after the start of a host that an epoch lists as a holder. The correction takes up to 5 s, in which the address is as unprotected as any that is configured by hand.
