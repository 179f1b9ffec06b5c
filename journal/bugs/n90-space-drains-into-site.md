# N90: space drained into a site without a quorum

**Found by.** A model that acted as a tester, on the unchanged executables of a80d4a5.

**Symptom.** An idle site with half of its hosts dead took most of the addresses that a healthy site had released, and could not export them again.

**Cause.** Rebalancing needed only half of the site's hosts to report.

**Fix.** A matchmaker rebalances only if the site would have a quorum even if every active host that does not report were a dead voter. A site that has a quorum suspends its dead hosts, after which rebalancing resumes. Hosts still order for their own starts.

**Test.** `TestSiteWithoutAQuorumTakesNoSpaceAheadOfDemand`.

**Cost.** Rebalancing pauses between a failure of over 10 hosts and the next round.
