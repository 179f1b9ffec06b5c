# The first grant after a pause

**Problem.** In `mass-failure`, nearly every refusal is on a host that resumes with about 350 requests in its socket, without links and suspended. [An earlier attempt](overload-at-1800.md#the-changes-for-resumed-hosts-lost) helped in the simulator and lost on real daemons. So this one was traced and judged on real daemons only.

**Method.** 225 daemons on 5 cores of a shared machine, data in memory. That keeps the preset's addresses per host. Its warm-up was compressed from 63 to 19 s, and the run ended 5 s after the resume. An instrumented build logged each message, dial and order, and `perf` sampled all cores. Steal time varied from 0.1% to 22%, so single runs show causes, not gains.

## Where the first two seconds went

From the resume, no core was idle for 2 to 4 s. Hosts without a fault took two thirds of the samples, booting hosts a sixth, and the bursting ones 4%. The profile is flat: cold caches make each wake-up expensive. A daemon with a backlog gets 2% to 5% of a core, so each of its milliseconds costs about 30, and a hop through a matchmaker 100 to 300 ms.

| Cause | Evidence |
|---|---|
| The order waited for a handshake, and that for the reading of all requests. | 4 of 5 traced hosts had their first link to a matchmaker after 1.1 to 1.9 s. |
| A timer sent an order before the pause was reported, over a dead link. | That lost order limited the next ones to 32 addresses. |
| About a quarter of the matchmakers had failed too. | [N472](bugs/n472-resumed-host-waits-for-its-matchmakers.md) |
| Timeouts of 100 to 350 ms repeated the orders. | Resumed hosts ordered 6,800 to 8,800 addresses for 1,400 starts. |
| An export took up to three quorum writes in a row. | A trial batch of a few addresses took 1 s, and the rest was dropped as stalled. |
| Each returning host asked all 21 voters for its re-admission. | 2,500 write requests a second, 470 handshakes, and a round in every site |

## Each change

One run per row on seed 8, which has 1,384 queued starts on four hosts. Each row adds to the one above. The first three rows compressed the warm-up more, which inflated the idle hosts' orders.

| Build | Refusals | Steal, % | What the trace showed |
|---|---|---|---|
| 4c475138 | 884 | 0.5 | |
| Order without a link; yield to the poller; accept no link for 250 ms; [datagrams](datagrams.md); concurrent batches | 397 | 22 | The first order leaves within 35 ms. Still 490 direct dials. |
| No gossip link for 1.4 s; longer timeouts; a datagram's dial waits | 324 | 17 | Write requests halve, and so do handshakes. |
| 4c475138, with the final warm-up | 1,107 | 3.9 | |
| The third row, with the final warm-up | 295 | 11 | One host lost 860 ms to failed matchmakers. |
| Probe four matchmakers, then order once | 326 | 11 | Orders leave after 27 to 374 ms, to a working matchmaker. The export is now the delay. |
| No trial batch while the site's hosts report | 164; 0 | 8.9; 2.5 | The first addresses arrive after 0.5 to 1 s. |
| The same without the yield | 292 | 0.7 | |

On seed 5, postponing the re-admission of booted hosts removed the round and their 19 orders from the first 1.5 s. The last start then took 1.5 s instead of 2.4 s, and 0 were refused instead of 19.

## Result

Three other seeds, alternately. 89411cb5 also has the other changes up to that commit, among them faster waves.

| | 6a547762 | 4c475138 | 89411cb5 |
|---|---|---|---|
| Refusals | 220; 366; 299 | 82; 626; 55 | **0; 0; 0** |
| Slowest start, s | 1.8; 1.8; 1.7 | 1.7; 1.7; 1.6 | 0.8; 0.8; 0.6 |
| Reboot to serving, median, s | 1.1; 1.1; 1.5 | 1.2; 1.0; 1.0 | 0.7; 0.6; 0.5 |
| CPU per daemon in these 25 s, % of a core | 0.99; 0.99; 1.05 | 1.07; 1.05; 0.87 | 1.08; 1.02; 0.94 |
| Frames per host and second, the same | 25; 27; 34 | 28; 29; 27 | 32; 32; 32 |
| CIDRs per host | 69; 74; 69 | 74; 77; 72 | 59; 65; 67 |
| Steal, % | 4.1; 3.9; 0.3 | 4.3; 1.3; 0.2 | 1.9; 0.5; 0.1 |

These runs do not tell 6a547762 from 4c475138.

**With more load, refusals remain, and the slowest is later.** The whole preset with 281 daemons on the same cores has a fifth fewer addresses per host. Seed 9305, not alternately:

| | 4c475138 | 89411cb5 | 1a9b86d6, with slower waves under load |
|---|---|---|---|
| Refusals | 1,264; 1,382 | 617 | 282 |
| Needless | 111; 1 | 242 | 145 |
| Slowest refusal, s | 2.4; 1.9 | **3.2** | **3.2** |
| Starved on hosts without a fault, % | 0.56; 1.56 | 3.41 | 0.25 |
| CPU per daemon, % of a core | 0.68; 0.71 | 0.91 | 0.81 |
| Frames per host and second | 21.6; 21.8 | 28.5 | 25.1 |

Those late refusals were not traced. We suspect the yield: a starved daemon reads its backlog later, and counts at most 0.5 s of that wait toward a deadline.

## What lost

| Option | Result |
|---|---|
| Yield with a timer | 3 refusals, but only because the daemon then read about 20 requests a second: starts took up to 5 s. The CNI plugin gives up after 1.95 s. |
| Send the whole order blindly to the first matchmaker | It saves a round trip if that one runs. Otherwise the host either waits or exports twice. |
| Extend the deadline while an export is pending | Not built. The plugin would give up anyway, and a split would make the refusal late. |
| Raise the resumed daemon's scheduling priority | Not built. It would help only where daemons share a control group, as in the testbed. |
| Delay the gossip links of a restarted daemon too | Simulated only; see [N457](bugs/n457-burst-after-a-restart.md). |

**A wrong guess.** We expected the handshakes to dominate. They were about a fifth of the samples.

## Costs

- On a busy machine of a large fleet, a resumed or booted host is admitted again up to 1.4 s later, and donates nothing meanwhile. A resumed one also updates its routes that much later.
- A resumed host refills its reserve only after 2.5 s, and its first order waits for a round trip.
- A site that loses its quorum can lock about two batches of one host instead of one. That applies for the few seconds in which the reports outlast a cut, even without a recent export.

## What remains

- **CPU and frames miss their targets** of 0.6% and 15. A quarter of the frames in the first 1.5 s are change counts, which each donor sends to all neighbors, and a sixth are inventory reports. Rebalancing between sites goes on meanwhile.
- **A matchmaker is short of processor time.** One needed 400 ms to adopt eight grants and start their export.
- **A large export still dials the voters** if its records exceed a datagram.
- Redials across a split are unchanged. Each costs one packet and no handshake.
