# N102: a borrowed voter cannot leave while the borrowing site is cut off

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** `leave` on a host of a healthy site is refused, because a site of two hosts has borrowed it as its third voter.

**Cause.** The host waits until every domain in which it votes has replaced it.

**Fix.** None; the bug is open. Let the voters be b-1, b-2 and the leaver. If both others are only cut off, they keep their quorum without it. If b-1 is destroyed and b-2 is cut off, its leave ends that quorum for good, and the site needs `recover`. The leaver sees the same silence in both cases. So no rule for when to leave both lets it go and never costs a site its quorum. Handing its vote to another host without a round would, but that changes the consensus protocol, and was not attempted.

**Failed attempt.** Commit 0022ab3 let the host leave without that site, if the site's own members were a quorum. A second tester then showed that a power loss of the site, with both disks intact, left a [gap](n218-reboot-stops-reclaim.md) whose only silent voter had left. A dead host's addresses then returned only with `recover`. A refusal that ends with the heal is the smaller harm, so the change was undone.

**Test.** `TestBorrowedVoterLeavesWhileTheBorrowingSiteIsCutOff` is an expected failure.

**Cost.** None.
