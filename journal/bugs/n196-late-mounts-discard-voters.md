# N196: late mounts discarded a site's voters

**Found by.** A model acting as a tester of the storage fixes. It is a regression of commit 3af4f81.

**How it showed.** Three hosts rebooted in turn without their disks, and their new identities became the voters. All disks were mounted at once, each daemon returned to its old identity, and the site had no quorum.

**Cause.** An identity without allocations counted as unneeded, even if it was a voter.

**Fix.** A voter gives way only if the voters that the disk's state knows form a majority. That state stopped before the running identity joined, so it knows only older ones. No member of the oldest majority has a majority of older voters, so that majority remains, without any message. The argument assumes that the hosts agree on the voters, and that the disk's state has not run since the running identity joined.

**Rejected.** Keeping every voter would set the disk's allocations aside after any single late mount in a small site. An automatic leave needs a store that can still write.

**Test.** `TestSimultaneousLateMountsKeepAMajorityOfTheVoters` and `TestLateMountKeepsAVoterThatTheQuorumMayNeed`. A first version on three daemons lost its quorum during set-up, probably because it replaced a voter before the round that follows the previous change.

**Cost.** A voter that stays sets the disk's state aside, as in [the remainder of N10](n10-late-mount.md). Its addresses are not reissued; `leave` and `adopt-state --set-aside` bring it back.
