# N85: a site without a quorum showed its dead hosts as active

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** `members` and `status` listed them as active for good, except on their neighbours.

**Cause.** Only a decided epoch told the fleet which members are silent.

**Fix.** From its second failed poll on, the coordinator floods the silent members, in two optional fields of the split report. That counts for 40 s, or until the next epoch.

**Test.** `TestDeadHostsOfASiteWithoutAQuorumAreUnreachable`.

**Cost.** One flood of 9 bytes for each silent member after each failed round, about every 20 s.

## What remains

A site of over 21 hosts that has lost every voter runs no poll, so its dead hosts are still shown as active. Other hosts would have to poll it, which was not attempted. `TestDeadHostsOfASiteWithoutAnyVoterAreUnreachable` is an expected failure.
