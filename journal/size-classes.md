# Moving blocks instead of holes

On 1,800 real daemons of commit cc51cfe, a block that was never over 38% full ended with 78,000 ranges and 97,000 routes. Matchmakers saw only counts, so they ordered scattered addresses from one host while another had whole /24s. Nearly all of those transfers were ones that no start waited for.

## The simulator hid it

The fleet's 250 returns a second were divided by the number of members, so 113 simulated hosts defragmented 16 times faster than 1,800. The figures of [ring-size.md](ring-size.md) are too low for that reason, except where it says otherwise. `simulate-space` now gives each host the rate that it has among 1,800. No preset left scattered free addresses either, so `split-surge`, `waves`, `waves-75` and `leak` are new.

## Each change by itself

Mean CIDRs per host at the end, simulated on 113 hosts, seeds 1 and 2. "None" is the new code with every change switched off. It is not cc51cfe, because its matchmakers do not put the reuse delay first.

| Change | `split-surge` | `waves` | `leak` | `waves-75` |
|---|---|---|---|---|
| None | 17.6 | 18.6 | 29.5 | 62.7 |
| Reports by size class | 16.8 | 19.8 | 23.8 | 94.7 |
| The same, and an existing route counts as 16 times its size | 16.3 | 18.9 | 21.5 | 65.7 |
| Rebalancing only in /26s | 4.0 | 9.3 | 12.4 | 46.6 |
| The optional part of an order only in /26s | 17.6 | 13.0 | 24.4 | 62.5 |
| All but the rule for existing routes | 4.0 | 8.1 | 13.0 | 73.3 |
| All | 4.0 | 7.9 | 13.3 | 43.0 |

The rows without reports by class look good in `waves-75`, but they reused 20% of the addresses early, against 13%, and starved 9 to 22 starts, against none. 113 hosts understate `waves`, whose waves then have 12 hosts instead of 12.6: it ends with 9.4 on 225 hosts and 9.3 on 450.

**Existing routes.** A free CIDR that is already a route can move without adding one. Counting it as 2, 8, 16 and 64 times its size took `waves-75` from 60.0 to 55.1, 42.0, 40.2 and 39.9. With 64, single addresses would fill a burst's orders, so the factor is 16. It costs more ring records per grant.

**The watermark.** A host with sustained starts kept up to 192 free addresses, so a wave used up the large CIDRs sooner. A limit of 96 took `waves` from 9.4 to 8.1. It seemed to change nothing on slow disks (5 and 4 of 200 seeds with a refusal), but later failed that test, because it covers only 2 s at 45 starts a second. It now applies only above 64 starts a second, which keeps the gain.

## Routes against early reuse

`readyClassBonus` is the number of classes that a CIDR gains by being past its reuse delay. `waves-75` on 113 real daemons, on one machine with 25 ms between the sites, seeds 81, 82 and 83:

| Policy | Ranges per host | CIDRs per host | Starts with early reuse, % | Within 10 s, of 54,696 |
|---|---|---|---|---|
| cc51cfe | 51, 57, 52 | 67, 74, 64 | 0.4, 1.3, 2.1 | 0, 18, 43 |
| Bonus 7: past the delay always first | 39, 43, 40 | 46, 51, 47 | 7.0, 8.5, 8.1 | 0, 0, 19 |
| Bonus 2 (chosen) | 34, 37, 34 | 41, 43, 39 | 11.4, 13.0, 12.3 | 1, 0, 24 |
| Bonus 0: size only | 34, 34, 33 | 39, 39, 38 | 19.9, 21.2, 20.4 | 26, 31, 50 |

The four policies of one seed ran at the same time. These daemons defragment 16 times faster than 1,800 do, which favors the first two rows.

The alternatives differ only in that constant, so no commit holds them. A bonus of 0 nearly doubles the early reuse for almost no fewer routes. A bonus of 7 still reuses early, because at 75% full most large CIDRs are in their delay. At the return rate of 1,800 hosts, it needs 47.9 ranges per host against 37.4 (simulated), which is 86,000 against 67,000 in the fleet, and it starved starts. So the bonus is 2. The gate, not the delay, keeps an address unique, and almost no address was reused within 10 s.

## Size classes starved bursts at first

The first version starved more starts of `deploys` than cc51cfe, and more so in larger fleets. 113 hosts did not show it.

| Version, simulated | Hosts | Mean starved starts | cc51cfe's policy |
|---|---|---|---|
| First | 450 | 86 | 10 |
| No order is for fewer than 64 addresses, and the bonus is 1 | 450 | 0.1 | 10 |
| The same | 1,800 | 2,108 | 246 |
| With existing routes first, and a bonus of 2 | 1,800 | 6,566 | 246 |
| A rare class is not ordered from other groups, and a small change of a class is reported late | 1,800 | 0 | 246 |

An order for 60 addresses was split into 16, 16, 8, 4 and so on, from as many donors. And the few groups that had a preferred class got the orders of the whole site, which saturated their matchmakers. The two changes of the last row were not measured separately.

## Returns without a dial

A return needed the recipient's consent, and so a connection, only to show that it was in reach. The matchmakers' totals already count the hosts that have a link. A host now returns fragments to a site while 95% of its active hosts report, and gossip delivers the record. A cut that nobody has noticed yet can still strand a return, as one just after it always could. A return to another site is an export, and still dials a voter once per round.

Simulated, a block that falls from 100% to 50% full ended with 8.5 CIDRs per host against 8.6, at 0.66 dials per grant against 1.78.

## Tried without a gain

| Idea | Result, simulated |
|---|---|
| Give the smaller free CIDRs next to a chosen one too | `waves-75`: 11% fewer ranges, but 4% more routes |
| A required part of 1.125 low watermarks instead of 1.5 | 1% fewer routes, 30% more grants |
| A reserve of a third of the mean instead of a sixth | `deploys` on 450 hosts starved 48 starts instead of 0.1. |
| Ignore the classes in a nearly full site | 11% fewer grants, but more routes, and one of 16 seeds of `scarcity-one-site` starved. |
| Let an idle host save up six returns | `waves`: 9.1 instead of 9.4, but 1,800 hosts could then return 11,000 fragments at once. |

## On 1,800 real daemons

Machines of 8 cores, with round trips of 30, 55 and 80 ms between the sites. The seeds were new, but the presets had been used for tuning on 113 to 450 simulated hosts. "Other generator" is a trace of the same shape with a less uneven demand.

| Workload, highest fill | Daemons per machine | Ranges | Mean CIDRs per host | Starved, %; refused | Target |
|---|---|---|---|---|---|
| `split-surge`, 50% | 180 | 3,371 | 3.87 | 0; 0 | 5 CIDRs |
| The same, one machine's history missing | 180 | 3,220 | 3.73 | 0; 0 | |
| `waves`, 41% | 100 | 11,604 | 8.98 | 0; 0 | 9 CIDRs |
| | 100 | 11,815 | **9.11** | 0.014; 29 | |
| | 180 | 13,011 | **10.02** | 0.9; 5,991 | |
| `leak`, 79% | 129 | 16,530 | 13.08 | 0; 0 | 20 CIDRs |
| | 180 | 17,314 | 14.01 | 2.0; 7,682 | |
| `waves-75`, 77% | 75 | 68,138 | 42.59 | 0.004; 0 | 80,000 ranges |
| Other generator | 90 | 68,459 | 42.97 | 0.15; 62 | |
| The same trace | 180 | **83,027** | 55.04 | 18; 110,662 | |

With 180 daemons per machine, the waves saturated the processors. The refusals of the other runs were each on one daemon that stalled for about a second. No run had a duplicate or a lost allocation. They ended 3 to 6 s after the load, while fragments were still being returned, so only `split-surge` showed convergence. Early reuse in the two usable runs at 77% was 13.9 and 14.3%, and 0.03 and 0.11% within 10 s.

A second round of runs was lost: its daemons started while the first round's still ran with the same key, and joined that cluster. It included `defragment-idle`, which is therefore only simulated: 63 ranges per host fall to 2.0 in 5 minutes, at the return rate of 1,800 hosts.

## Retries multiplied large orders

`mass-failure` ran once on 1,800 real daemons before, and once after, a matchmaker began to fill a long queue with one order (cd59540). Both runs used seed 11.

| Commit | Refusals | On hosts without a fault | Ranges at 85 s | Ranges at the end | Most CIDRs of a host |
|---|---|---|---|---|---|
| 092b5f9 | 2,194 | 2 | 48,626 | 60,341 | 413 |
| 4e07dc7 | 775 | 35 | 49,300 | 79,694 | 1,670 |

The additional ranges appeared after the paused hosts resumed, at 86 s. Those hosts then had up to 2,409 free addresses, in sites with a mean of about 30. Each retry repeated the whole order, with its reserve and its estimate of unread requests, and the orders that had timed out were filled too.

A retry of a large urgent order now asks only for the waiting requests, at least 32, while unsettled orders cover the rest. The estimate of unread requests is at most 5 times the site's mean free count, instead of 16 times.

The table is simulated: `-preset mass-failure -hosts 225 -cpu 0.04 -fsync 2ms`, seeds 11 to 16, which also served to choose the policy.

| Policy | Refusals, sum | Ranges per host | Most CIDRs of a host |
|---|---|---|---|
| Before cd59540 | 3,396 | 30.4 | 672 |
| A retry repeats the order | 1,102 | 51.0 | 1,639 |
| A retry asks for the waiting requests (chosen) | 1,308 | 43.3 | 1,146 |
| Retries together ask for half of them, and then for 32 each | 1,719 | 37.3 | 704 |

The last row has the fewest ranges of the new policies, but a refusal costs more than a route. With `-cpu 0.16 -fsync 1ms` and seeds 11 to 13, no policy refused, and the rows had 33.5, 53.7, 44.2 and 37.0 ranges per host. With `-cpu 0.02 -fsync 3ms`, most runs missed the 2 s deadline, also before cd59540.

- Switching off the direct order to a richer site, or the earlier rebalancing of small CIDRs, left the ranges unchanged on seed 11.
- The reserve for a slow round trip is now at most twice the site's mean. That changed almost nothing in these simulations.
- 28 of the 35 refusals were on one host at 82 s, and this change does not address them. The two smaller sites were equally drained in both runs then, with 13 to 17 free addresses per host.
- `waves` on 225 hosts, seeds 1 and 2, had 9.15 and 9.86 CIDRs per host before cd59540. It now has 9.65 and 9.60, with or without this change.
