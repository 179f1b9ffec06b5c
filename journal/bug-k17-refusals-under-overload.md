# K17: needless and late refusals under overload (partly fixed)

**Found by.** The models that wrote the code, in the testbed's presets.

**Symptom.** With 1,800 daemons on 32 cores, starts were refused beside free addresses, after up to 6.4 s. Slow fsyncs and a fresh cut cause needless refusals too.

**Causes in the logic.** N89, N90, N92, N94 to N98 and N178. A resumed host's log showed another. Its late event loop served the oldest requests first, although they had already timed out. Each rollback gated its address, so the grant was lost to the requests that still waited.

**Fix.** Those bugs are fixed, and a request that has timed out takes no address.

**Measurements.** One run each, on 7 cores of a shared machine and tmpfs, before that fix. 130 daemons have the density of 600 on 32 cores, and 400 that of 1,800.

| Preset | Daemons | Other load on those cores | Refusals (proven needless) | Slowest, s |
|---|---|---|---|---|
| `mass-failure` | 130 | The next run | 440 (0), on two resumed hosts | **2.07** |
| `release-check` | 130 | The previous and the next run | 9 (0) | 1.20 |
| `waves-75` | 130 | The previous run | 0 | |
| `mass-failure`, the same seed | 130 | None | 0 | |
| `release-check` | 400 | Builds and a simulation | 22,395 (**1,646**) | **3.32** |

Even alone, `mass-failure` left only 2% of the processors idle for 0.75 s, when the paused and the rebooted hosts returned together. With 400 daemons, 0% to 3% were idle while the block was full; see [K28](bug-k28-lasting-overload.md).

**What remains.** Refusals without idle processors, with [very slow fsyncs](bug-n178-forced-sync.md), and just after a cut.

**Why refusals are late.** We first guessed that the daemon underestimates a request's age, as in [N181](bug-n181-pause-extends-deadline.md). An instrumented build ran `mass-failure` once, with 260 daemons on 4 cores. Of 2,340 refusals, 1,243 came over 2 s after the request or the end of the host's pause, and 1,197 of those were on resumed hosts. There the daemon's own estimate of their age had a median of 2.8 s, and was always beyond the deadline of 1.5 s. Its whole process had got at most 68 ms of processor time while it handled any of them. So an earlier deadline would not have helped most of them.

**Refusals on resumed hosts.** With 60 daemons on 4 cores, five runs of `mass-failure` refused nothing. With 120, three runs refused 173, 275 and 0 starts, all on resumed hosts; a80d4a5 refused none in two. In one profile of each, the daemons took half as much processor time again as those of a80d4a5. They also sent more messages and grants. A build without the reports of change counts saved a fifth of that time, and still refused 221 starts. No cause in the logic was found.

**Tests.** `TestRequestThatHasTimedOutTakesNoGrantedAddress`. The expected failures are `TestFirstBurstAfterDisksBecomeVerySlowIsServed` and that of K28.

**Cost.** None.
