# N105: recover needed the survivors' quorum again

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** Two survivors answered for a minute and were switched off. The command waited for the quorum of their new domain.

**Cause.** Each step required every open domain's quorum, although the proof needs each domain's checkpoint only once after it has settled. The closure model always collected them over time.

**Fix.** The command remembers the latest settled epoch of each domain whose quorum has answered, until there is a new closure. A silent identity counts only by a row of such an epoch, so its report is in the collected checkpoint. The takeover domain, and each domain that has yet to record the release, still need their quorums.

**Test.** `TestSettledDomainNeedNotAnswerAgain` and `TestBaselineNeedsTheCheckpointAfterASilentIdentity`.

**Cost.** Success no longer means that every site has a quorum at that moment, so the message now says that no site is lost.
