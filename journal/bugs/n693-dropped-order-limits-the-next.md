# N693: a resumed host refused starts after a resuming matchmaker had dropped its order

**Found by.** A model that [reviewed the changed tests](../review-of-changed-tests.md), in the simulator. It has not been shown on real daemons. The fix of [N472](n472-resumed-host-waits-for-its-matchmakers.md) caused it, so no release has it.

**Symptom.** A host resumes together with one of its matchmakers, and has 400 more starts than free addresses. From 180 ms per hop, it refused 36 to 272 of them. Commit 6a547762 served all at 190 ms, and its test required that. That test had been replaced with one that drops the first order itself, which by then was a probe.

**Cause.** The probe's round trip exceeded its timeout of 350 ms, so the host sent the whole order to a matchmaker that had not answered. That one was resuming, and dropped it. The unsettled order then limited the next ones to 32 addresses, until a later one was filled.

**Fix.** An order of a returning host that has timed out counts as lost once another matchmaker has answered the probe, and its own has answered neither. The host then repeats it in full, to the one that has answered.

| Per hop, ms | Refused before | Refused now | Last start now, s |
|---|---|---|---|
| 100, 150, 170 | 0 | 0 | 0.50 to 0.78, unchanged |
| 180 | 36 | 0 | 0.91 |
| 190, 210 | 272 | 0 | 0.93, 0.97 |
| 230, 250 | 208, 240 | 0 | 1.01, 1.05 |

**Not built.** A longer first round of the probe. It would delay every host that no matchmaker answers.

**Test.** `TestResumedHostIsServedAlthoughAResumingMatchmakerDropsItsOrder` has the original workload, and fails without the fix.

**Cost.** A matchmaker that is merely slower than the others may fill the first order too. In the same simulation without a resuming one, the host ended with 616 free addresses instead of 284 at 230 ms per hop, and with as many as before up to 210 ms.

**Real daemons.** `mass-failure` with 113 daemons on 3 cores and 60 ms inside a site ran once with and without the fix on seeds 8 and 5. None refused a start, so they do not show the bug. With the fix, 6.9% and 7.2% of the starts starved, against 5.6% and 6.5%, and there were 926 and 1,262 grants, against 882 and 1,079. That is noise: an instrumented build never applied the rule on either seed, and had 5.2% and 7.5%.
