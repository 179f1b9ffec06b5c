# Shares of spokes, late claims and the cost of sums

Figures are simulated unless they name real daemons. Each is one run.

## Depots drained their hubs

`small-sites` refused starts needlessly in two of four runs, and 798 in a run of 109 daemons on two busy cores. Its 100 depots join 9 hub hosts that own the whole block, and then fill half of it in 10 s. The simulator had never shown that, because there the depots were founders with even shares. A trace in which they join did.

The totals named only the hubs, so a depot's target was the hubs' mean: 900 addresses instead of 75. The first depots emptied the hubs. The hubs' own target fell with their mean, so they collected nothing back, and most refills crossed two thin links.

| Variant, 4,094 starts | Starved | Orders that timed out | Exports |
|---|---|---|---|
| Before | 1,530 | 283 | 1,711 |
| The totals have an entry for all spokes, limited to the hubs' mean everywhere | 1,148 | 61 | 1,411 |
| **The same, limited only on a spoke** | 3 | 0 | 633 |

The first guess was that depots only had to take less. Most of the gain comes from hubs that see the depots' surplus and collect it ahead of demand. A spoke still needs the limit, or the other spokes' surplus would make the hubs look too poor to order from.

One later run of `small-sites` on real daemons, with the seed that had refused 798, refused none. That commit had other changes too.

## What starves in `zones`

Real daemons, `zones-faults` with 1,800. Outside the 20 s of the mass failure, one ordinary start waited for a peer. The others that starved were moves of stable addresses (3% of the starts) and first starts of joiners. Both always need a peer, and the simulator counts neither.

Each move between sites was late by construction: its export waited 10 ms for others to share its write. It no longer does.

| `zones` on 560 real daemons and 10 cores, after that change | Median | Over 10 ms |
|---|---|---|
| A move inside a site | 3.4 ms | 3 of 146 |
| A move between sites | 12.3 ms | 26 of 35 |

That run starved 0.27% of its starts, and 0.86% in its most starved window, which has about 700 starts. **The target of 0.1% is missed.** We infer that the voter that relays an export must first dial 12 others: the fastest moves took 5 to 6 ms, direct links close after 15 s, and each site's few exports spread over 21 relays.

| Option, not built | Cost |
|---|---|
| Standing links between a site's voters | By calculation, 0.35 heartbeats per host and second at 1,800 hosts |
| One relay per site for a host's first export | An import would send thousands of hosts to one voter. |

A larger fleet exports more often, so its relays keep more links open. Where a round trip between sites takes over 10 ms, these moves, about 0.5% of the starts, are late in any design. [With 16,000 daemons](cost-of-a-move.md), most moves inside a site starved too.

## Sums and totals

Under a steady load, 79% of the reports were sums between matchmakers. Their small changes now wait up to 20 s instead of 10, and a group's sum must be constant for 2 s instead of 1. The second column also had 20 s for the totals.

| Reports; totals, per host and second | Before | Slower sums and totals | Also slower large changes |
|---|---|---|---|
| `fleet`, 300 hosts | 0.63; 0.17 | 0.47; 0.09 | 0.45; 0.09 |
| `zones`, 250 hosts in two sites | 0.77; 0.26 | 0.65; 0.19 | 0.64; 0.20 |
| `mass-failure`, 225 hosts | 1.84; 0.73 | 1.60; 0.56 | 1.59; 0.47 |

Only the slower sums were kept. With slower totals, returns between sites went on for longer, and `TestHostsAgreeBetweenRewrites` failed on 4 of 8 seeds instead of none.

Before that change, `zones` with 2,800 hosts in two sites, both with leaves, had 0.68. It starved none of 92,752 ordinary starts, wrote 0.11 records per start, and reused under 0.1% of the addresses within 10 s. That run took 13 minutes of a core, and the cost is quadratic, so 16,000 hosts were not simulated. Runs with a site of 3,870 hosts, and with 303 sites, were stopped before they gave a result.

## `waves-75` with 1,800 real daemons

A burst has 33,000 starts a second. A profile of 150 daemons across one burst had 94 ms each, so the fleet needs about 170 s of processor time within a few seconds. It is flat: waves 17%, the API 14%, writing frames 10%, log commits 10%, the scheduler 8%.

The refusals follow the processor time that the daemons get. The same trace had 53,641 failed starts while other programs had priority on most cores, and 301 on a later commit once the daemons had it.

Five changes of the policy were simulated on 113 hosts with 0.5% and 0.8% of a core: larger matches, orders that grow with the latency, both, and two ways to spread an order less. None was better at both shares, so none was kept. Counting an existing route as 8 times its size instead of 32 saved 6% of the records, for 1.4% more CIDRs.

## Slow disks

With syncs of 350 ms, a burst now refuses starts in 1 of 1,200 seeds; an earlier commit had 13 of 400. We did not isolate the change that helped. In seed 641, orders and grants wait behind consecutive syncs of their senders. Orders promise nothing and need not wait, but a link delivers its frames in order.
