# N676: one short stall soon after a split made a refusal late

**Found by.** A model as tester, on real daemons. The fix of [N655](n655-deadline-counts-starved-time.md) caused it.

**Symptom.** A waiting host was stopped once for 0.3 s in the first seconds of a split. Its refusal took 2.1 to 3.3 s instead of 1.45.

**Cause.** A request that had lost 200 ms got 8 s, while the totals still counted the other side.

**Failed attempt.** Requiring 500 ms instead brought N445 back: 3 to 18 of 384 simulated starts were refused.

**Fix.** After 200 ms, a request waits only for as long as its refusal stays within 2 s. It gets 8 s if it has lost 500 ms by then.

**Test.** `TestShortStallAfterASplitDelaysNoRefusal`, which fails without the fix.

**What remains** belongs to [N658](n658-starved-host-refuses-late.md): a longer stall, and a caller with a send time. That caller cannot wait so long, so it gets `grant_pending` after 200 ms of lost time, and its second request is refused 1.45 s later.

**Cost.** A starved request can be queued once more. `mass-failure` was measured before this change.
