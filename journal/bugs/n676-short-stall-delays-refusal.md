# N676: one short stall soon after a split made a refusal late

**Found by.** A model as tester, on real daemons. The fix of [N655](n655-deadline-counts-starved-time.md) caused it.

**Symptom.** A waiting host was stopped once for 0.3 s in the first seconds of a split. Its refusal took 2.1 to 3.3 s instead of 1.45.

**Cause.** A request that had lost 200 ms got 8 s, while the totals still counted the other side.

**Failed attempt.** Requiring 500 ms instead brought N445 back: 3 to 18 of 384 simulated starts were refused.

**First fix.** After 200 ms, a request waited only for as long as its refusal stayed within 2 s. It got 8 s if it had lost 500 ms by then. That left two faults. A caller with a send time still got `grant_pending` after one such stall, and its second request was refused 1.45 s later. And after a change of timing, 3 of N445's 384 simulated starts were refused at 1.9 s, having lost under 500 ms.

**Fix.** A request is starved once it has lost 500 ms, or 200 ms when each delay counts as at most 100 ms. So one short stall changes no deadline, and the second deadline is gone. None of N445's eight seeds has a refusal.

**Tests.** `TestShortStallAfterASplitDelaysNoRefusal` and `TestOneShortStallAsksNoCallerToRepeatItsRequest`.

**What remains** belongs to [N658](n658-starved-host-refuses-late.md): a longer stall, or several.

**Cost.** After one stall of 200 to 500 ms, a grant has only the rest of the usual 1.45 s. In `mass-failure`, two fleets of 130 daemons ran at the same time on 4 busy cores: commit 9a25f5f0 refused 100 starts, and a4626631, which also fixes N695, 45. An earlier run of a4626631 alone, with 300 daemons beside a much higher foreign load, had refused 1,922, against 67 for 9a25f5f0 without that load. We attribute that to the load.
