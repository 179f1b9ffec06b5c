# N567: cut-off depots run out far below an even share (open)

**Found by.** A model that ran 560 daemons of commit 6a547762, 112 of them depots, at 80% to 84% full.

**Symptom.** Cut-off depots ran out below 80% of their even share of the block. In the simulator, depots with 40 containers run out at about 70 of an even share of 128. In the real run, two depots that had just reconnected also refused 138 starts beside the hubs' free addresses. Three simulated fleets with 16 depots served all starts from 2 s after the heal, so that part is not reproduced.

**Cause.** A site's [target share](../../docs/internals/space.md#between-sites) of the free space follows its addresses in use, plus a quarter of an even share per host. So busy hubs take most of a quiet depot's addresses. The expected 80% is the criterion of that run, not of this rule.

**Next.** Decide what a depot is promised. A higher minimum costs the hubs addresses in a nearly full block. Repeat the heal with real daemons, and with starts during the catch-up. No fix has been tried.

**Test.** `TestCutOffDepotCanAllocateMostOfAnEvenShare` is expected to fail. It covers only the first symptom.
