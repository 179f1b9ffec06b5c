# K17: needless and late refusals under overload (split)

This ID collected every refusal under load, and is no longer used. Its traced causes are [N655](n655-deadline-counts-starved-time.md), [N656](n656-starved-matchmaker-drops-exports.md), [N457](n457-burst-after-a-restart.md) and [N467](n467-burst-beside-silent-hosts.md), which are fixed, and [N178](n178-forced-sync.md) and [N658](n658-starved-host-refuses-late.md), which are open. The rest of this file is the earlier record.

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

Even alone, `mass-failure` left only 2% of the processors idle for 0.75 s, when the paused and the rebooted hosts returned together. With 400 daemons, 0% to 3% were idle while the block was full; see [K28](k28-lasting-overload.md).

**Measurements after the fixes.** Every run on an otherwise idle virtual machine with 32 cores, with the data on tmpfs. Commit a80d4a5 ran alternately, on the same seeds. No run had a duplicate or a loss.

| Preset, daemons, seeds | Commit | Refusals | Proven needless | Slowest, s |
|---|---|---|---|---|
| `mass-failure`, 600, 7101 to 7103 | a80d4a5 | 0, 0, 0 | | |
| | 8787951 | 0, 176, 0 | 0 | 1.59 |
| `release-check`, 600, 7201 to 7203 | a80d4a5 | 2,572, 3,737, 3,395 | 0, 0, 0 | 1.48, 1.46, 1.56 |
| | 86fc6ac | 2,613, 3,934, 4,137 | 0, 0, 0 | 1.52, 1.49, 1.54 |
| `waves-75`, 600, 7301 to 7303 | a80d4a5 | 0, 0, 0 | | |
| | db57a36 | 0, 0, 0 | | |
| `mass-failure`, 1,800, 7401 to 7403 | a80d4a5 | 17,278, 19,473, 13,441 | **15,060, 15,949, 10,601** | **7.7, 5.6, 7.8** |
| | 1dbc2fb | 22,274, 21,905, 21,581 | **20,242, 18,793, 18,830** | **6.0, 5.6, 6.1** |

`release-check` fills the block, so it must refuse starts. With 1,800 daemons, under 5% of the processor time was idle for 127, 113 and 99 s of about 220 s; on a80d4a5, for 82, 42 and 39 s. On seed 7403, 1dbc2fb also failed the convergence verdict with two violations, and agreement after the heal was not proven. a80d4a5 needed 23 s on that seed. The 176 refusals of seed 7102 were not traced. The results of a few earlier runs were lost before they were recorded.

**Further runs with 1,800 daemons**, on the same kind of machine. None had a duplicate or a loss.

| Preset, seed | Commit | Refusals | Proven needless | Slowest, s | Convergence |
|---|---|---|---|---|---|
| `mass-failure`, 7403 | 6a0398d | 24,296 | **22,013** | **7.4** | 9.5 s |
| `release-check`, 8002 | 6a0398d | 103,521 | **46,888** | **5.8** | **54, 87 and 53 s** |
| `waves-75`, 8001 | a80d4a5 | 80,511 | **80,142** | **5.7** | Passed |
| | 6a0398d | 121,870, 116,603 | **120,378, 115,266** | **4.4, 5.0** | **Failed twice** |
| | 6a0398d with the three changes below | 158,406 | **152,959** | **7.5** | Passed |

In `release-check`, 2 of 112 departed hosts also still owned space, and 6 upgraded daemons had no socket in time. The last run's virtual machine waited 62 s for its processors, instead of 11 s. One run does not show whether that or the changes caused its further refusals.

**Why the digests differed.** One cause was the [feedback between pulls](k28-lasting-overload.md). The other was defragmentation. A host returned fragments up to 12 s after its last start, and the recipient merged them up to 12 s later, so no poll found one digest on all hosts. We infer that this failed seed 7403, which passed when it was repeated. Such a round now starts within 2 s of a change of the host's containers. `TestRingIsConstantSoonAfterTheLoadEnds` takes 5.5 s instead of 12.9 s. One simulated `waves-75` ended with 3% more ranges.

| `mass-failure`, 280 daemons on 5 cores of a shared machine, seed 7403 | Refusals | From the end of the load to one digest, s |
|---|---|---|
| a80d4a5 | 488 | 2 |
| 6a0398d | 2,716, 1,386 | 14, 12 |
| With that rule | 718 | 5 |

`waves-75` on 6a0398d, with 300 daemons on 3 cores, refused 66,844 starts, after up to 11 s. It wrote too few records to show the feedback.

**A saving that is not in the product.** Profiles attribute most of the processor time added since a80d4a5 to frames. The third change added periodic change counts to other reports, and sent none back to its sender. With the other two, it saved 13% of the frames and 17% of the bytes in one simulated `waves-75`. But it moved the open failure of K28 into the seeds of `TestOverloadEndsWithTheSearchesThatCauseIt`, and the attempts to fix that failed.

**600 daemons after those fixes.** Every run of bfdad85, on an otherwise idle machine with 32 cores and tmpfs. All verdicts passed, except the target for late starts.

| Preset, seeds | Refusals | Proven needless | Slowest, s | Late in the worst 10 s, % | CPU per daemon, % of a core |
|---|---|---|---|---|---|
| `mass-failure`, 8101 to 8103 | 327, 0, 546 | 0, 0, 0 | 1.64, none, 1.72 | 54, 46, 64 | 2.02, 2.07, 1.95 |
| `release-check`, 8201 to 8203 | 4,232, 4,819, 2,520 | 0, 0, 0 | 1.50, 1.51, 1.49 | 60, 70, 51 | Not reported |
| `waves-75`, 8301 to 8303 | 0, 0, 0 | | | 3.1, 3.6, 3.0 | 1.53, 1.55, 1.51 |

The refusals of `mass-failure` were all on paused or rebooted hosts. The checker proves none of them needless, but the block was at most 89% full. They are more than on 8787951 or a80d4a5, which ran on other seeds.

**1,800 daemons after those fixes.** Each preset ran once, alternately with a80d4a5 on one such machine. No run had a duplicate or a loss.

| Preset, seed | Commit | Refusals | Proven needless | Slowest, s | Under 5% idle, s | Convergence |
|---|---|---|---|---|---|---|
| `mass-failure`, 8401 | a80d4a5 | 16,853 | **14,293** | **8.7** | 69 of 225 | 0.5 s |
| | 5bc7096 | 29,976 | **26,233** | **8.2** | 158 of 256 | 11.9 s |
| `waves-75`, 8402 | a80d4a5 | 103,351 | **103,105** | **3.8** | 327 of 707 | **Failed** |
| | 5bc7096 | 157,791 | **155,915** | **6.8** | 267 of 617 | Passed |
| `release-check`, 8403 | 5bc7096 | 100,024 | **61,556** | **6.8** | 217 of 528 | **51**, 24 and **53 s** |

The virtual machine waited 533, 285, 146, 128 and 18 s for its processors. In `release-check` a `leave` found no quorum, 3 of 112 departed hosts still owned space, and `daemon_health` had 33 violations. The first was an upgraded daemon that did not answer in time; the others were not recorded. [K28](k28-lasting-overload.md) compares variants, which attribute much of the added load to the change counts.

**600 daemons on 6b6a59a.** Every run, on the same kind of machine. That commit still had [N426](n426-endless-returns.md). Seed 8512 failed the refusal verdict. All other verdicts passed, except the target for late starts.

| Preset, seeds | Refusals | Proven needless | Slowest, s | Late in the worst 10 s, % | Mean idle, % | Under 5% idle, s |
|---|---|---|---|---|---|---|
| `mass-failure`, 8501 to 8503 | 0, 0, 9 | 0, 0, 0 | None, none, 1.48 | 46, 42, 52 | 70, 69, 66 | 1, 0, 1 |
| `release-check`, 8511 to 8513 | 3,629, 8,654, 4,498 | 0, 0, 0 | 1.49, **2.13**, 1.47 | 63, 99, 69 | 69, 62, 63 | 2, 12, 4 |
| `waves-75`, 8521 to 8523 | 0, 0, 0 | | | 8.7, 8.5, 44 | 69, 70, 61 | 0, 0, 0 |

The virtual machine waited 13, 567 and 752 s for its processors in each pair of `mass-failure` and `release-check`, and 31, 101 and 685 s in `waves-75`. That may explain seed 8512, which was neither traced nor repeated.

**What remains.** Refusals without idle processors, with [very slow fsyncs](n178-forced-sync.md), and just after a cut.

**Why refusals are late.** We first guessed that the daemon underestimates a request's age, as in [N181](n181-pause-extends-deadline.md). An instrumented build ran `mass-failure` once, with 260 daemons on 4 cores. Of 2,340 refusals, 1,243 came over 2 s after the request or the end of the host's pause, and 1,197 of those were on resumed hosts. There the daemon's own estimate of their age had a median of 2.8 s, and was always beyond the deadline of 1.5 s. Its whole process had got at most 68 ms of processor time while it handled any of them. So an earlier deadline would not have helped most of them.

**Refusals on resumed hosts.** With 60 daemons on 4 cores, five runs of `mass-failure` refused nothing. With 120, three runs refused 173, 275 and 0 starts, all on resumed hosts; a80d4a5 refused none in two. In one profile of each, the daemons took half as much processor time again as those of a80d4a5. They also sent more messages and grants. A build without the reports of change counts saved a fifth of that time, and still refused 221 starts. No cause in the logic was found.

**Traced with 1,800 daemons.** [A later entry](../overload-at-1800.md) has four causes on resumed hosts, their fixes, and what remains.

**Tests.** `TestRequestThatHasTimedOutTakesNoGrantedAddress`.

**Cost.** None.
