# N701: a host refused every start beside its own pinned addresses while its hub had no quorum

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 passes, so it is a regression.

**Symptom.** A hub lost its quorum and its matchmakers. A host of a small site had ten free addresses, all pinned, and refused every start for as long as that lasted.

**Cause.** The spoke's search found the hub's survivors, whose addresses need an export. A survivor with a stalled export refused each order, but attached its whole inventory to the refusal, and so remained a source. Each order counted as an export on its way, which since [N511](n511-timeout-takes-pin.md) and [N633](n633-bursts-take-a-pin-beside-a-distant-site.md) protects pinned addresses.

**Fix.** A donor offers nothing to another domain while its exports stall, or while its site seems to have no quorum. That applies to probes, and to each result for a matchmaker that gets no reports.

**Failed attempt.** Omitting the offer only after a stalled export was not enough, because each survivor first had to try one. In the simulator, a hub of 9 still cost one of ten starts, one of 40 five, and one of 150 all ten. With the estimate of the quorum, none is refused.

**Tests.** `TestSpokeUsesPinnedAddressesWhileItsHubCannotExport` fails without the estimate of the quorum, and `TestSpokeDropsSourcesThatCanNoLongerExport` without the rule for results.

**Cost.** The estimate can outlast a fault: by under 1 s in simulated sites of 9 hosts, and by up to 16 s on a host of a site of 40 that was itself cut off. Another site's search does not find that host meanwhile. Its own matchmakers still export its addresses. A subnet has no matchmakers, so its orders ignore the estimate.

**What remains.** The offers stay until the survivors have noticed the loss of their quorum, which cost three starts in 4.4 s beside paused voters in the simulator. Survivors that run commit 6a547762 keep theirs. Those refusals are a form of [N247](n247-unreserve-keeps-pins.md): the search has no result in time.
