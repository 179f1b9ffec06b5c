# N203: each DEL read a large conntrack table

**Found by.** A model that acted as a tester of the fixes.

**Symptom.** With 100,000 flows, 110 DELs took 6.9 s instead of 0.8 s.

**Cause.** The fix of N119 read the whole table in each DEL.

**Fix.** DEL no longer reads it, and the same run took 1.2 s on a busy machine. See [N206](n206-network-reload.md).

**Test.** `TestFlowsEndOnlyWhenAnotherContainerGetsTheAddress` shows that DEL leaves the table alone.

**Cost.** That of N206.
