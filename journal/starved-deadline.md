# The deadline of a starved host

**Problem.** `mass-failure` still refused 400 to 1,500 starts among 1,800 daemons on 32 cores, all beside free addresses. [Earlier changes](first-grant-after-a-pause.md) had shortened the way to the first grant, but a saturated machine can stretch any way beyond 1.5 s.

**Method.** 450 daemons on 8 cores of a shared machine, data in memory, with the warm-up compressed from 63 to 19 s. An instrumented build logged each message and order with the process's CPU time, and `perf` sampled the cores. Other work on the machine changed the result of one seed by a factor of two and more, so those runs show causes, not gains.

## What the traces showed

For 1.5 s after the resume no core was idle. Hosts without a fault took 55% of the samples, booting hosts 26%, and resumed hosts 12%. The profile is flat. A resumed host needs about 100 ms for its 350 requests, and got 50 to 100 ms before their deadline.

| Cause | Evidence | ID |
|---|---|---|
| The deadline passed while the host waited for a processor. | Its event loop had been late for 0.5 to 1.3 s of the 1.5 s. Its order had been accepted, and the grants followed 0.1 to 1.3 s after the refusals. | [N655](bugs/n655-deadline-counts-starved-time.md) |
| A starved matchmaker took its own backlog for a lost quorum. | It dropped the addresses that it had collected. | [N656](bugs/n656-starved-matchmaker-drops-exports.md) |

## Options

| Option | Result |
|---|---|
| Wait until 1.5 s after the last accepted order | 129 and 365 refusals. The host did not run for 0.7 s, and then that time had passed too, with the grants unread. Queueing 300 requests again also took the processor time that they lacked. |
| The same, without the time for which the event loop was late | 0 refusals in one run. But a restarted host (N457) has no answer in time, and in N445 up to 9 of 384 starts were refused both needlessly and late. |
| **Wait unless the host knows that it lacks a donor (chosen)** | No refusal in those simulations. It needs no arithmetic on deadlines. |
| Also wait on a host that is not starved, while donors answer | Not built. After a cut or a lost quorum, matchmakers accept orders from outdated reports for a second and more. So ordinary faults would break the limit of 2 s. |
| Hold every caller's request | The CNI plugin gives up after 1.95 s, because a paused daemon must not block it. So a caller with a send time gets `grant_pending` and repeats its request, as after a reboot. |
| Give every caller `grant_pending`, to reply within 2 s | Built and removed. Real daemons refused [1.6 to 8 times as many starts](bugs/n658-starved-host-refuses-late.md). |
| No burst of waves on a saturated fleet | Waves took about 8% of the samples. Our runs could not show a gain, and every busy fleet's first records would take 1 s instead of 0.1 s. Not kept. |
| A late host sends its reports and totals less often | They are a third of the messages, and their number did not fall. Not kept. |

**Wrong guesses.** We first took the totals' available count as the sign of a shortage, but totals omit it. We then believed any totals, but a matchmaker that has just booted sends those of two hosts. And a host that replaces its silent matchmakers finds no address among its neighbors, which proves nothing.

## Result

`mass-failure` with 1,800 daemons on a quiet machine with 32 cores, alternately, on the fresh seeds 904021 to 904023. Both ran under [the new checker](honest-refusal-checker.md). 7fbf2212 also has all other changes since 6a547762, after which 1a9b86d6 had still refused 422 to 1,466 starts on another seed.

| | 6a547762 | 7fbf2212 |
|---|---|---|
| Refusals, all beside about 30,000 free addresses | 3,226; 976; 1,621 | **0; 0; 0** |
| Slowest refusal, s | 2.9; 1.9; 3.2 | |
| Starts that were served after over 2 s | 286; 0; 128 | 0; 22; **474** |
| A start that waited for a peer: median, s | 1.41; 1.33; 1.31 | 0.93; 0.63; 1.25 |
| The same, p99 | 2.9; 1.9; 2.2 | 1.9; 2.0; 2.2 |
| CPU per daemon, % of a core | 0.74; 0.67; 0.68 | 0.71; 0.67; 0.75 |
| The machine waited for its processors, s | 146; 21; 27 | 9; 5; 24 |

The testbed states no send time, so these runs do not use `grant_pending`. On 8 shared cores, `waves-75` with 450 daemons and `depots` with 140 refused nothing, in one run each.

**With 90 daemons per core** instead of 56, that rule still refused 215 starts in the compressed warm-up. Those hosts' event loops were so late that they skipped every request, and so measured nothing. Such a request now counts as starved, and the host publishes whether it lacks a donor also while no request waits. One further run then had no needless refusal, but served 3,208 starts after over 2 s, with a p99 of 6.9 s among those that waited for a peer. Its rebooted hosts answered 32 starts with `verification_pending`, which the plugin repeats. The run ended 1 s after its trace, before 12 of 25 reclaims.

## Costs

- A start that was refused after 1.5 s is now served late. The plugin still gives up if the daemon does not even send `grant_pending` within 1.95 s.
- A starved host beside silent matchmakers refuses late: [N658](bugs/n658-starved-host-refuses-late.md).
- A host with a waiting request wakes every 50 ms. The path of a local start has no new work, but each update of the host's demand also checks its totals and links.
