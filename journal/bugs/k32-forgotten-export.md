# K32: a restored donor had forgotten an export that only voters held

**Found by.** The simulator's campaign; see [the protocol review](../protocol-review.md).

**Symptom.** The donor was confirmed, missed the next round, and the voters gave the exported addresses to the recipient while the donor used them.

**Cause.** A pending export is in no ring, so no witness could show it.

**Fix.** An export's quorum write carries its author's [change count](n41-snapshot-forgets-allocations.md). A voter whose ring still lacks the export after 0.3 s relays that count to the fleet, also after its own restart. Any connected witness then proves the image stale.

**What remains.** Every voter that stored the export is silent from then until after the confirmation. That is [K4](k4-unseen-grant.md) with a voter as the silent host, and has the same proof. Below cluster version 4 the bug remains whole: the expected failure is `TestForgottenExportCausesNoDuplicateBelowVersion4`.

The campaign found that case in 2 of 30,000 schedules at commit 39cc9c3, seeds 310015343 and 310016053. Both clusters were below version 4, and the donor lost power with an export pending. Below that version, the schedule now restores a host only when it has no pending export. Those traces also showed that the first delay, 1 s, was as long as the schedule's shortest boot, so it is now 0.3 s.

**Alternatives.** Asking the voters at each boot was not built. It takes 21 dials per host, 12,600 after a site's power failure, and a dead voter would delay every boot.

**Test.** `TestImageThatLacksAnExportThatOnlyOneVoterHoldsIsStale`, and the model's rule `relay_export_count`. The two scenarios in which a round discards such an export required that the restored donor serves. They now run at cluster version 3, where that still happens. `TestDonorThatHasLostAnExportNeverServes` runs both histories at version 4, and requires that the donor is replaced. In the one without a quorum it checks no recovery: the donor's old identity was fenced but not retired within 30 s, probably because of N218.

**Cost.** A few bytes per export, and one relay per export that takes over 0.3 s.

## Cluster version 5

Clusters below version 4 no longer run. From version 5 the voter passes the count only to its neighbors, and the round after the donor's suspension [records it](../change-counts.md). So one more case remains: no neighbor of the donor received the count, the image is confirmed before that round by hosts that are neither such voters nor their neighbors, and it then misses the next round. [Boot round](../boot-round.md) names a rule that may end every case.

## Cluster version 6

Rounds [withhold the exports of unfenced authors](../withheld-exports.md), which needs no count and no timer. That entry has the cost and the limits. Tests: `TestRoundPublishesNoExportThatAConfirmedImageLacks`, `TestWithheldExportEndsWithItsAuthorsReturnOrReclaim`, `TestWithheldExportProvesAnImageStale`, and the model `withheld-forgotten`. `TestAnswerInAGapBringsPendingExports` required that a round publishes the export. It now requires that the epoch has it, and that the author's takeover publishes it.

**What remains at version 5.** A daemon of 6a547762 publishes every export, so the rule cannot apply before the raise. `TestRoundPublishesNoExportThatAConfirmedImageLacksAtVersion5` is the expected failure. The two cases that the entry lists as not covered at version 6 have no test.
