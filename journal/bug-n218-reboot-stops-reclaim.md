# N218: one reboot and one death stop a small site's reclaim

**Status.** Open. It is the cost of the fix of [K5](bug-k5-restored-voter.md), which prevents a duplicate and stays.

**Found by.** A model that acted as a tester, and reviewed the tests that the fix had changed.

**Symptom.** Of a site's three voters, one loses power and one is destroyed. The first returns with its current disk, so the site has a quorum and admits hosts. The destroyed host is fenced, but does not retire. Before cluster version 4, its addresses returned without an operator.

**Cause.** A poll with a rebooted voter and no spare voter records a gap, which blocks every retirement until a silent voter answers. The destroyed one never does.

**Why it stays.** The third voter cannot tell this history from K5's, in which the rebooted voter was restored from an older disk. No other fix was tried.

**Tests that had hidden it.** c831aff replaced the power loss in `TestJoinersPreferTheLargerDomainOnceItHasAQuorumAgain` with a crash. 291ace6 made the campaign's operator run `recover` for a gap that cannot close (`hasLostQuorum`). Both remain, so the campaign does not report this stall.

**Test.** `TestSiteReclaimsOnceARebootedVoterRestoresItsQuorum` has the original history, with the reclaim as an expected failure. It then requires that `recover` returns every address. Both hold on 100 seeds.
