# N634: a site that had just lost its quorum stranded up to half of its free addresses

**Found by.** A tester (a model), on real daemons, in the unreleased 6c211664.

**Symptom.** 15 voters of a site of 30 were cut off, and another site then started a burst. Of about 775 reachable free addresses, 128 to 351 were unusable until the heal. With 6a547762, 15 to 25 were.

**Cause.** A matchmaker skipped the trial batch of its exports while three quarters of its site's hosts reported. Those reports outlast a cut by seconds, and an export without a quorum can be neither completed nor cancelled.

**Fix.** Reports lift the limit only while every queued export is for the own site. Those recipients are suspended hosts, for which [the rule](../first-grant-after-a-pause.md) was made. The tester's case now strands 12 and 27 addresses. Requiring reports that are newer than the order was not tried: it adds a round of reports to that first grant.

**Test.** `TestSiteThatHasJustLostItsQuorumKeepsItsFreeAddresses`. Without the fix, 2,290 addresses are pending, against a limit of 143. `TestBurstOfASuspendedHostWaitsForOneQuorumWrite` shows that the gain remains.

**Cost.** The first burst from another site waits for a trial batch again, as in 6a547762. A suspended host that bursts within seconds of its own site's loss of quorum can still strand what it orders: 672 of 2,861 free addresses in the expected failure `TestSiteThatHasJustLostItsQuorumKeepsItsFreeAddressesBesideASuspendedHost`. That remainder is open.

**Attempt at the remainder.** Without the exception for suspended hosts, that test passes. But their first burst then waits for two quorum writes in a row, which fails `TestBurstOfASuspendedHostWaitsForOneQuorumWrite`, and which took up to 1 s in the traced mass failures. A fix for both needs fresh evidence of the quorum, such as a probe of the voters while the donors answer. That was not built.
