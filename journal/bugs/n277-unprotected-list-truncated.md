# N277: the reclaim guard saw only 1,024 addresses of each host

**Found by.** A model that acted as a tester of the fix of [N217](n217-clone-displaces-original.md), by reading the code. The simulator confirmed it.

**Symptom.** A reclaim took over an address that a reachable host held, if that host had 1,024 other unprotected addresses.

**Cause.** A host truncated its list before the command selected the affected addresses.

**Fix.** A report holds up to 65,536 addresses. A full one counts as an incomplete scan, which refuses the command. A daemon of an earlier release reports only 1,024, so its report is full at that length.

**Test.** `TestReclaimGuardsAHostWithManyUnprotectedAddresses`, `TestFullUnprotectedListOfAnEarlierReleaseIsAnIncompleteScan`.

**Cost.** Such a report can reach 1.1 MB.
