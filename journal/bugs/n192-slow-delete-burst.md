# N192: a burst of DELs took seconds

**Found by.** The model that led the work, with `benchmark-local --suites attach`.

**Symptom.** The median DEL in a burst of 500 rose from 0.08 s to 2.5 s.

**Cause.** The fix of N119 read the conntrack table in each DEL. The kernel visits every bucket, even of an empty table.

**Fix.** DEL no longer reads it. See [N206](n206-network-reload.md).

**Test.** `TestFlowsEndOnlyWhenAnotherContainerGetsTheAddress` shows that DEL leaves the table alone.

**Cost.** That of N206.
