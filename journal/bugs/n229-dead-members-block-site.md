# N229: unreclaimed dead hosts kept a site unconfirmed

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** Three hosts stopped one by one beside three dead members, and booted cut off. None served, although a80d4a5 does.

**Cause.** [N213's fix](n213-staggered-shutdown.md) needed a majority of all unfenced members.

**Fix.** Two or more hosts are enough if they are a majority of the members that have answered since some epoch. The model does not cover that rule.

**Test.** `TestDeadMembersDoNotBlockASiteWhoseHostsHaveStoppedOneByOne`. N213's test required that the last half of a site to stop stays unconfirmed, which was this bug. It now requires that of the first half.

**Cost.** K3 remains for such a majority too.
