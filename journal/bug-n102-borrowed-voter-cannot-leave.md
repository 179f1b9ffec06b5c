# N102: a borrowed voter could not leave while the borrowing site was cut off

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** `leave` on a host of a healthy site was refused, because a site of two hosts had borrowed it as its third voter. The documents promise that another site's lost quorum prevents no leave.

**Cause.** The host waited until every domain in which it votes had replaced it.

**Fix.** It does not wait for another domain that fails the poll before the leave, if that domain's own active members are a quorum. To that domain the leaver is a destroyed voter, which no safety rule excludes. The condition counts no other borrowed voter, so it holds if several leave at once.

A site of one host needs both borrowed voters or its own host to replace one. The leave is still refused if that host and the other borrowed voter are both silent, because the site would otherwise depend on a host that may be leaving too. It is also refused if the cut begins after the poll, and then succeeds when it is repeated.

**Tests.** `TestBorrowedVoterLeavesWhileTheBorrowingSiteIsCutOff` and `TestBorrowedVoterCompletesItsLeaveAfterARestart`.

**Cost.** If one of the two hosts is destroyed before the site has replaced the leaver, the site needs `recover`: `TestRecoveryServesASiteThatLosesAHostAfterItsBorrowedVoterHasLeft`. The leaver sees the same silence in both cases, so only a handover of its vote without a round could avoid that.

**Still open.** The expected failures for the two refusals are `TestBorrowedVoterLeavesWhileBothOtherVotersOfASiteOfOneHostAreSilent` and `TestBorrowedVoterLeavesIfTheBorrowingSiteIsCutOffAfterThePoll`. No further fix was attempted.
