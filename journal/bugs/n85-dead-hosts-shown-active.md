# N85: a site without a quorum showed its dead hosts as active

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** `members` and `status` listed them as active for good, except on their neighbours.

**Cause.** Only a decided epoch told the fleet which members are silent.

**Fix.** From its second failed poll on, the coordinator floods the silent members, in two optional fields of the split report. That counts for 40 s, or until the next epoch.

**Test.** `TestDeadHostsOfASiteWithoutAQuorumAreUnreachable`.

**Cost.** One flood of 9 bytes for each silent member after each failed round, about every 20 s.

## A site without any voter

A site of over 21 hosts that has lost every voter runs no round, so the first fix missed it. A member that reports an unreachable host after four unanswered requests for a round now asks the voters. If none answers, it asks all active members and floods the same report. That costs three floods and their retries, about every 10 to 20 s, in that state only.

The test then showed the opposite error: other sites listed all 30 hosts as unreachable, since no voter answered them. A report of silent members now takes precedence. Test: `TestDeadHostsOfASiteWithoutAnyVoterAreUnreachable`.
