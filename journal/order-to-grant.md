# From an order to its grant

On virtual machines, 1.7% of a burst's starts were starved at up to 90% full, and waited 61 ms at the median. `fill-ramp` starved 2.7% at 97% full and 28% at 99%. A start is *starved* if it waited over 10 ms for a peer or was refused.

**The 61 ms were a queue, not a slow grant.** And at 99% most starts that waited need not have: the addresses were on the wrong hosts.

## The traces

We logged each order and result of real daemons, with 2 ms round trips and every fifth donor throttled. One host of the burst, which starts 500 containers a second:

| ms | Event | Free; waiting |
|---|---|---|
| 0 | Orders 171. The matchmaker orders 32 of them, and drops the rest. | 26; 0 |
| 77 | Out of addresses. Orders 179 from the same matchmaker, which again orders 32. | 0; 14 |
| 95 | The first grant arrives. | 32; 23 |
| 146 | The second arrives. | 32; 17 |

- A host had one order in flight, or two when urgent, and a matchmaker stopped at 32 addresses. That supplies 500 a second only while a grant takes under 64 ms.
- The low watermark fell with the site's mean, just as grants became smaller and slower. Timeouts of 150 to 250 ms exceeded it.
- A refusal stopped all orders but urgent ones for 2 s, and a lost reserve for 10 s. Such a host next ordered with 8 addresses left instead of 96.
- With six free addresses per host, none was spare, so a bursting host got nothing until 50 ms before it ran out.
- The sync limit and exports appeared in no trace of a starved start, unless its site was exhausted.

The simulator starved nothing in these workloads. `simulate-space -steal` now stalls hosts, with log-normal durations. It then starves 13% at 99% full, and 39% of the starts wait, against 37% on the virtual machines.

## The burst

Simulated, with `-fsync 800us -cpu 0.3 -steal 0.2`, as means of ten seeds that served for tuning. *Large* is `herd-1s` on 225 hosts from 86% to 96% full. *Small* is five bursting hosts of 113 with 145 addresses each, in a split. *Zones* is 500 starts in 10 s with 5 to 11 free addresses per host.

| Starved, % | Large | Small | Zones | CIDRs per host, large |
|---|---|---|---|---|
| Before | 0.058 | 0.21 | 2.3 | 5.4 |
| Pipeline: four orders in flight, to both matchmakers; the required part is filled; starts end a delay | 0.035 | 0.17 | 2.3 | 5.4 |
| The pipeline, and urgent from 200 ms instead of 50 | 0.005 | 0.41 | 0.30 | 5.5 |
| The pipeline, and a watermark of up to 2.5 times the mean instead of 1.33, with smaller orders | 0 | 0.04 | 2.2 | 6.1 |
| All three | 0 | 0 | 0.10 | 6.3 |
| All three, with a watermark of up to 144 instead of 96 (chosen) | 0.012 | 0.02 | 0.11 | 6.9 |

At `-steal 0.4`, the limit of 144 took the brief's burst from 0.054% to 0, for 0.36 CIDRs per host. At `-steal 0.3`, the end of the delays gained nothing alone (0.21% and 0.22%), and took the pipeline from 0.11% to 0.03%.

**Wrong guesses.**

- The pipeline alone would do. It halves the starved starts at best: a stall of 100 ms needs 100 ms of addresses.
- A watermark of 192, or four times the mean. The bursting hosts then hoard the site's large CIDRs: three times the grants, and 9.9 CIDRs per host.
- A smaller required part for every host. `waves-75` had 1.7 fewer CIDRs per host, but a third more grants.
- The rate alone can size the watermark. One batch of 35 starts measures as 350 a second, and a site full of such hosts drained its neighbor. Above the mean, the watermark now needs as many recent starts.

The earlier urgency emptied idle hosts, which then stayed empty for 10 s. An empty host now orders again after a second.

## A nearly full site

Simulated `fleet` with 252 hosts, 65 addresses and half a start a second each, at `-steal 0.15`. Each row adds to the one above, over five tuning seeds.

| Starved, %; starts that waited, % | 97% full | 99% full |
|---|---|---|
| Before | 1.8; 5.5 | 13.0; 39 |
| The changes for the burst | 1.6; 4.3 | 12.5; 39 |
| No margins, reserves by container count, a stock on each matchmaker, and a backup order | 0.61; 3.3 | 8.4; 38 |
| A host reports its last spare address, and orders no replacement urgently | | 6.2; 28 |
| An active reserve needs more starts | | 4.4; 31 |
| Replacements are urgent again, more hosts keep a reserve, and the stock is refilled first (chosen) | 0.32; 3.2 | 4.9; 26 |

The parts of the third row were not measured separately. Without the rule that one start is no burst, the last row has 0.56% and 5.3%. In the fourth row nearly every host wanted an address, so none was spare, and a host sent 30 frames a second.

The costs, on the same base: 14 frames per host and second instead of 11 at 97%, and 23 instead of 17 at 99%. There are 0.67 records per start instead of 0.38, and 1.39 instead of 1.18. CIDRs per host rose from 10.4 to 11.0, and fell from 15.4 to 14.5.

**Not built: donors that are linked in advance.** A host would need their counts, and with under one free address per host it would take their last. A matchmaker already has a link to the host, so its stock gives the same single round trip. **Overlapped syncs** are impossible: the recipient learns its address from the grant, which must be durable first.

## Seeds that were not tuned to

Simulated at `-steal 0.15`, five seeds. The second column also has the changes to gossip of the same days.

| Starved, %: mean; worst seed | Before | After |
|---|---|---|
| The brief's burst in a split, 225 hosts | 0; 0 | 0; 0 |
| Small | 1.0; 4.4 | 0.08; 0.39 |
| Zones | 1.3; 2.0 | 0.12; 0.21 |
| 97% full | 3.3; 7.5 | **0.85**; 1.2 |
| 99% full | 13.7; 17.9 | **5.7**; 7.2 |
| Median wait at 97% and 99%, ms; the limit is 3.6 | 6.3, 5.9 | 4.1, 5.0 |
| CIDRs per host after `waves-75`, seeds 1 to 3 | 40.0, 38.9, 43.2 | 41.2, 38.8, 41.6 |

The brief's burst takes 36% more grants, and ends with 4.25 CIDRs per host instead of 3.72.

## Real daemons

**These runs do not confirm the simulated gains.** They ran old and new alternately on five cores of a shared machine, through the proxy, with `--local-delay 1ms --site-delay 25ms --throttle-every 5`. The new daemon also has the changes to gossip. No run had a duplicate, a loss or a refusal.

| Small: starved, % | Seed 31 | 32 | 33 | 34 | 35 |
|---|---|---|---|---|---|
| 6a547762 | 0 | 0.8 | 0.3 | 7.6 | 1.5 |
| New | **3.2**, and 0 when repeated | **5.1**, and 0 when repeated with tracing | **0.9** | 0 | 0.8 |

The same seed varies more than the versions differ. A compilation shared the cores during the first run of seed 31. A build without the changes to gossip starved 1.7% on seed 32, and 0 against 1.9% on seed 11.

| `fleet`, 126 hosts in three sites, up to 99.3% to 99.7% full: seeds 31, 32, 33 | 6a547762 | New |
|---|---|---|
| Starts that waited, % | 45, 41, 51 | 39, 35, 44 |
| Starved, % | 35, 29, 38 | 33, 27, 35 |
| Median wait, ms; the limit is 2.9 | 15, 13, 17 | 16, 15, 15 |
| Frames per host and second | 27, 25, 34 | 53, 53, 58 |
| CPU per daemon, % of a core | 1.0, 1.0, 1.1 | 1.4, 1.5, 1.6 |

We did not trace these waits. With 0.2 to 0.5 free addresses per host and about seven hosts per matchmaker, the formula gives no matchmaker a stock, and under 0.25 there is no backup order. So these runs hardly exercise either.

| The same, up to 97.4% to 97.6% full: seeds 31, 32 | 6a547762 | New |
|---|---|---|
| Starts that waited, % | 10, 7 | 10, **17** |
| Starved, % | 8.6, 5.6 | 4.6, **6.2** |
| Median wait, ms; the limit is 3.0 | 14, 21 | 9.3, 8.8 |
| Frames per host and second | 19, 19 | 39, 44 |

The waits are shorter, but there are no fewer. Why is not traced.

A warm-up that fills the block to 99% in 1.3 s saturates those cores. It had 420, 177 and 344 refusals, against 121, 45 and 406 before, none provably needless. Repeated timeouts have since halved the orders in flight, and failures lengthen a delay; that warm-up was not repeated.

**On 16 machines the gain is real.** With the old and the new fleet side by side, `fill-ramp` starved 0.31% instead of 1.7% at 97% full, and 13% instead of 37% at 99% ([the runs](where-the-time-goes.md#a-nearly-full-block)). So both changes stay.

## What stands in the way

The targets of 0.3% and 5% are missed in the simulation, and the median wait meets its target only there. Of the starts that wait at 99%, a fifth takes over 10 ms, and a host is stalled for 15% of the time: we infer that most of them wait for their own machine. So only fewer waits would help. With 0.65 free addresses per host and this spread of demand, 13% would wait even if each address were on one of the busiest hosts. Today 28% do, because a container count only estimates a host's rate, and the stocks hold a part of the addresses.

The 6.7 dials per grant of the burst in a split are the overlay's redials across the split. A grant needs no dial.
