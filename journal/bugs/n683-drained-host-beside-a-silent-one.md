# N683: a drained host lowers a site's tolerance during a split or an outage (open)

**Found by.** A model as tester, on real daemons. The fix of N531 caused it, and that of N668 left it. 6a547762 passes.

**Symptom.** S of three hosts is drained and runs. B is down for 15 s, and A becomes the only voter. A is destroyed and B returns: two hosts run, but only `recover` restores the quorum. Beside another site, the voters are A, B and a borrowed one, which survive a split or a failure, but not both.

**Cause.** A round selects voters that keep their quorum if S is terminated at once.

**Why it stays.** While B is down, that needs A alone to be a quorum. B and S would then be a second one that does not intersect it. So one of the two cases must fail, and terminating a drained host is the one that the manual instructs. In the case with a split, a borrowed voter tolerates S's termination followed by one failure, which S itself would not. We attempted no change.

**Test.** `TestSiteWithADrainedHostToleratesAFailureAfterAnotherHostsOutage` is the expected failure of the first case.
