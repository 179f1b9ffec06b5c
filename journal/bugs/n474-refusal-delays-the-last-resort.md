# N474: the refusal of an earlier order delays the last resort

**Found by.** Campaign seed 91020796, on commit fa2c53ba.

**Symptom.** After all faults had ended, at cluster version 4, `a-2` allocated only 57 of the 58 unused addresses in one burst. No address was lost: `b-0`, in another site, had exported the last one, and its grant was in transit when the start was refused after 1.45 s.

**Cause.** Only a last resort could take that address. A pending export postpones the last resort, and at 379.766 s `a-2` received its last two exports:

1. After the first, the second was still pending, so it sent an ordinary order.
2. After the second, `updateLastResort` set `isLastResort` and cleared `urgentRetryAt`. But the ordinary order covered the waiting start, so nothing was sent.
3. The matchmaker refused that order 2 ms later, and `delayRetry` set `urgentRetryAt` 300 ms ahead, although no last resort had been refused.

The last resort left at 380.068 s. It needed about 200 ms, and 180 ms remained.

To confirm this, we cleared `urgentRetryAt` only at that refusal, which left the earlier trace identical. The start was then served 276 ms before its deadline, and the schedule passed.

**Related bugs.** Without the fix of [N464](n464-relayed-last-resort.md), the trace is identical up to that refusal. The host then searches by itself, and the same start is refused. The donor also used a remote relay, as in [N471](n471-exports-keep-a-remote-relay.md), but the experiment passed with that relay.

**Fix.** `sentOrder` records whether it is a last resort. While `isLastResort` is set, only the refusal of such an order sets `urgentRetryAt`.

**Test.** `TestOnlyTheRefusalOfALastResortDelaysALastResort`. The expected failure replayed the seed, and the changes to the boot verification hid the bug from it. Without those changes, the seed fails before this fix and passes after it.

**Cost.** At most one more order for each request that waits for 0.6 s.
