# N695: a last resort took a static address beside a slow donor of the same site

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** A burst used up the hosts that answer at once, while the remaining donor needed 0.5 s for each sync, or was paused for 1 s. One start got a peer's released static address, with a third of the block free.

**Cause.** The slow donor was debited or silent, so its matchmakers had no source, and took that as proof that no other address exists. [N588](n588-last-resort-overtakes-export.md) and N633 had fixed that only for other sites.

The same false proof made a [starved host](../starved-deadline.md) conclude that it lacks a donor. An earlier tester had seen that as `no_space` instead of `grant_pending` on a stalled, drained host.

**Fix.** A last resort also spares pins while a source of the site that has reported other addresses is late with an answer, for up to 3 s. A root tells the other roots with the flag that it uses for exports.

**Failed attempts.** A host that had just been cut off took its peers for slow donors, and refused beside its own pinned address (`TestPinnedAddressIsReusedLast`). So an answer is late only if another peer has been heard from since the order. That leaves [N716](n716-only-peer-is-slow.md) open.

At first the flag ended with the site's count of pins, which a last resort debits even if it spares them. The next order then took the pin. The flag now lasts until the wait ends.

**Tests.** `TestBurstLeavesAPinnedAddressWhileASlowDonorHasOthers`, `TestPausedDonorProtectsAPinnedAddressOnlyForAFewSeconds` and `TestStarvedDrainedHostWaitsForSlowDonors`. Each fails without the fix.

**Cost.** If a donor has just been paused or cut off, and only pinned addresses are left, starts are refused for up to 3 s. A starved host also waits that long for such a donor, which is [N658](n658-starved-host-refuses-late.md). A matchmaker on commit 6a547762 keeps the old rule.
