# N216: nothing was deferred on a side without a quorum

**Found by.** A model that acted as a tester, reviewing the fixes for old disks on the real executables.

**Symptom.** In a site of three hosts, the triggers of K4 and K7 gave 8 duplicates in 8 starts, beside a peer with free space.

**Cause.** A host deferred its addresses only if its row was suspended, which takes a round.

**Fix.** A new endpoint now causes a deferral in any state. So does a confirmation of an active host by less than a majority of the other voters. Every member with an overlapping interval then counts as silent, until the site has had a quorum for 10 s and its table can be trusted. What remains is in [K4](k4-unseen-grant.md).

**Alternatives.** The first attempt counted the host's own vote, and so deferred nothing among three hosts. It also deferred the replacements of an earlier deferral at each quick reboot, and K4's test failed.

**Test.** `TestSpaceIsDeferredWithoutAQuorum`, `TestDeferralLastsUntilTheQuorumReturns`.

**Cost.** A host that reboots faster than a round defers its addresses for about 20 s. After a site's power failure, hosts that another site confirms defer theirs until every host is back or reclaimed.
