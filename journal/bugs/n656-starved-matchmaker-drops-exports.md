# N656: a starved matchmaker dropped its queued exports

**Found by.** A model that traced the refusals of `mass-failure`, which were filed under [K17](k17-refusals-under-overload.md).

**Symptom.** A resumed host's order of 370 addresses was settled in a dozen parts without any address, and 317 of its starts were refused.

**Cause.** A matchmaker takes a quorum write that is pending for 500 ms as a lost quorum, and drops the exports behind it. This one was its own relay, and its request waited 936 ms in its own event queue. The donors' work was lost, and the next order began too late.

**Fix.** The queue's estimate of a write's latency is at least four times the lateness of its own timer.

**Test.** `TestStarvedMatchmakerDropsNoQueuedExport`. The counter `refill.exports_dropped` is new.

**Cost.** If the quorum really is lost, such a matchmaker withholds the queued addresses for up to 2.5 s instead of 0.5 s. The gain on real daemons was not measured by itself.
