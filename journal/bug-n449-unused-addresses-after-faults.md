# N449: two unused addresses cannot be allocated after faults (open)

**Found by.** One of 100,000 campaign seeds, 74072122, on commit 3e89f67f. After all faults have ended, `a-0` allocates only 1 of the 3 unused addresses outside the pools.

**Cause.** Not traced. The symptom is that of [N448](bug-n448-stale-source.md), so it may be the same bug.

**Test.** `TestEveryUnusedAddressIsAllocatedAfterFaults` replays the seed. A change of the protocol's messages can shift the schedule, so trace it on that commit before you take a pass for a fix.
