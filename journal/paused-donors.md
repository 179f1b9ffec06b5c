# Bursts that meet paused hosts

Successive deploys with paused donors starved 1.9% of the starts in the worst window, against a target of 0.1%. A host that had been paused also refused starts until its site had admitted it again. Figures are simulated with `tools/simulate-space -cpu 0.1` unless marked.

## Why starts starved

About one seed in seven of `deploys` starved on 113 hosts. Tracing each order of the starved hosts showed four causes. Each row has that change alone, on top of [size classes](size-classes.md), over seeds 21 to 60. These seeds include those that were traced.

| Cause | Change | Mean starved starts of 21,000 |
|---|---|---|
| | None | 8.7 |
| With both matchmakers paused, a host ordered from one of them again, and relied on that for up to 110 ms although offers had arrived. | Such an order counts only while there is no alternative. | 2.0 |
| The third matchmaker was dialed only after both had failed, and could be paused too. | Keep two healthy matchmakers, not one. | 4.3 |
| A resumed donor's late grant raised the latency average, and so the timeouts of the next burst, to 100 ms. | A grant that a later order has overtaken is no sample. | 6.0 |
| An urgent order waited 220 ms for an export, while its own site had space again. | Order again inside the site. | 8.3 |
| | All four | 0.3 |

The last change gains little by itself. It stays because it was the only cause in one traced seed, with 61 starved starts.

On seeds that were not traced, with these changes:

| Hosts, seeds | cc51cfe's policy: mean starved starts; seeds with any; mean worst window | Now |
|---|---|---|
| 113, seeds 101 to 220 | 4.4; 11; 0.13% | 1.4; 5; 0.05% |
| 1,800, one and two seeds | 246; 1; 0.25% | 0; 0; 0 |

## Slow disks

With 800 ms per fsync, 8 of 96 seeds of `TestSlowDisksCauseNoRefusal` had a refusal, so any change of a message's size could fail that test.

| Change | Seeds with a refusal |
|---|---|
| A watermark of 8 s or 12 s of demand, instead of 4 s | 2 and 4 of 96. Not kept: a higher watermark adds routes. |
| Demand becomes urgent after eight failed orders (a wrong guess) | Over 60 of 96. Each repeated order took further hosts' reserves. |
| Each retry asks for half as much beyond the watermark (kept) | 3 of 96 |
| That, the changes above, and a margin for slow grants of at most the site's mean instead of twice that (kept) | 1 of 200, against 4 of 200 with the old margin |
| Later code, with the changes of the next section | 7 of 200 |
| A watermark of 6 s of demand, up to 192 unless the host is in a burst (kept) | 2 of 200 |

The wrong guess showed the cause: eight timed-out orders were all filled, and put most of the site's free space in flight.

## One order for a long queue

In `mass-failure`, a resumed host has about 350 waiting starts and a saturated machine. It got its space 20 to 40 addresses at a time. Traces of simulated hosts showed why:

- A direct order asked one donor, which had about 40 addresses, for the whole queue. Until it ended, the host sent its matchmaker nothing. Direct orders now ask up to eight donors for what each has offered, beside the matchmaker's order.
- A matchmaker returned what its eight sources lacked to the host, which had to order again. It now uses 16 sources, replaces those that fall short, and skips a site whose hosts have too little.
- Each donor first exported a sixteenth of its space as a trial. An export by any host of the site now proves the quorum.
- Resumed hosts were chosen as donors and matchmakers. They now abstain for 2.5 s.

| Version | Slowest start, ms: 450 simulated hosts, seeds 1 to 3 | Refusals: 1,800 real daemons, seed 11 |
|---|---|---|
| Before | 735, 957, 902 | 2,194 |
| The last three changes | 912, 1,097, 1,169 | |
| All four | 1,007, 547, 1,064 | 1,696, of which 4 were proven needless |

So these changes show no gain in the simulator, which refuses nothing and does not saturate a machine, and a small one in one real run. There, a host's first order seems to have taken 0.9 s, and covered only the requests that it had read by then. A resumed host now orders twice its earlier rate times the length of the pause at once. That has not been measured on real machines.

## Suspended hosts

Eligibility only links the two ends of a grant that no voter has recorded. So a donor now records a transfer to a suspended host at the voters, as an export, and that host needs no admission to order. A record inside one domain is an export if its `AuthorEpoch` is 0. No grant has that, because epochs start at 1. An older voter would reject the record for good, so this needs cluster version 3.

The donor tells the recipient that it exports, because a resumed matchmaker or recipient may not yet know of the suspension. Otherwise the order would time out after 15 ms, and be filled twice. Collecting these exports on the matchmaker, as between sites, would save quorum writes. It was not built, because the matchmaker may have been paused with the recipient.

In Spin, `local-exports` and `local-generations` pass. A domain can now take over its own export, so `generation_above_exports` is no longer redundant for that reason. The first search for its counterexample found none, because it needs two foreign hosts.

The cost: in a site without a quorum, each donor that a suspended host reaches sets one batch aside until the quorum returns. That is a sixteenth of its free addresses, unless it had just completed an export.

## What other seeds of the unit tests found

The tests of `refill` run on seed 1. On seeds 1 to 24, commit cc51cfe failed eight of them at least once. Two were faults of the product:

- In a quarter of the seeds, a matchmaker dropped a host's first report because it had not yet joined the cluster. An idle host never reported again, so its space was hidden and its `status` showed a full site. A first report is now repeated until totals arrive.
- On the small side of a fresh cut, a host that heard from its matchmaker never probed for the hosts that the overlay had not yet found: 4 of 24 seeds refused. After a timeout it now probes a site of up to 64 hosts: 1 of 40.
