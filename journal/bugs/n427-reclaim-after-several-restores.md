# N427: an inherited allocation blocks `reclaim` after several restores

**Found by.** The campaign, on seed 687400379 at commit 6b6a59a3. A model read the trace. It was not reproduced on real daemons.

**Symptom.** Five of nine hosts were restored together. `a-5` served one container before it learned that its state was stale, and its new identity inherited that allocation. A round listed the address. Each `reclaim` of the three former identities was still refused, because an interface had that address. No address was duplicated or lost.

**Cause.** Not established. From cluster version 4, a listed allocation should not block the reclaim of its predecessor.

**Not tried.** No fix was attempted. It would loosen a guard, and no time was left to test that.

**Test.** `TestReclaimFinishesAfterSeveralRestoresWithAnInheritedAllocation` replays the seed as an expected failure.

**Ended.** The seed ran at cluster version 3, where a listed allocation still blocked the reclaim. No cluster runs at that version now ([minimum cluster version](../minimum-cluster-version.md)), and the seed passes at version 4.
