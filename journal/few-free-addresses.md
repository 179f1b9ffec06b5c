# Refill with 5 to 13 free addresses per host

Figures are simulated unless a section says otherwise. `zones` ran with `-hosts 250 -sites 2`, which keeps the addresses and starts per host of the 16,000-host preset, and `waves-75` with 113 hosts. Each cell is seed 1 unless it lists several. Both presets served for tuning.

## Early reuse

6.6% of the starts of `zones` got an address that had been free for under 10 s. A run with 500 hosts in eight sites reached 17% at 92% full. A busy host with five free addresses cycles through them, and its watermark counted them all.

The low watermark now rises with the host's releases of the last 10 s, limited to its addresses in the reuse delay. It uses a decaying count, not the addresses' ages: a granted address that is still young would otherwise cause the next order.

| Share of the recent releases | Reused within 10 s, % | Grants |
|---|---|---|
| 0 | 6.6 | 1,965 |
| 0.7 | 0.7 | 2,139 |
| 1 | 0.3 | 2,119 |
| 1.5, and at most twice the recent starts | 0.2 | 2,680 |

The share is 0.6, which gives 0.8% with all changes below.

## Records

| Each row adds to the one above | Grants | Records per start |
|---|---|---|
| Share 0.7 | 2,139 | 0.50 |
| A donor keeps up to 4 addresses above its watermark, instead of a quarter of it | 1,769 | 0.46 |
| An order requires 2 further addresses of any class instead of 8, and fewer reports | 1,581 | 0.38 |
| All changes of this page | 1,497 | 0.32 |

Doubling the size of an idle host's order changed nothing (1,732 grants against 1,769). The rest is mostly net demand: the preset fills 12% of the block and runs a burst, from donors with about four spare addresses each. At 16,000 hosts, 0.32 is about 1,200 records a second on average.

## Reports

Reports and totals were 2.5 to 5 frames per host and second on real daemons.

| Each row adds to the one above | Reports | Totals |
|---|---|---|
| A small change waits for constant counts, or for 10 to 20 s, instead of 1 to 4 s | 1.17 | 0.28 |
| The margins above, which make the spare count cross zero more often | 1.76 | 0.27 |
| A change of two addresses is small, also from zero, unless the last available address goes | 0.71 | 0.28 |

With four addresses as the threshold, reports fell no further, and two starts waited. A tolerance of a quarter of the free count for sums as well gave 0.60, but could hide hundreds of spare addresses of a group behind its reserves.

## Routes

`waves-75` ended with 43 CIDRs per host before the new matchmaking, and 46 after it. Seeds differ by about 2.

| Change, by itself | CIDRs per host | Reused within 30 s, % |
|---|---|---|
| None | 46.4 | 13 |
| An existing route counts as 32 times its size instead of 16 | 45.3 | 14 |
| 500 or 1,000 returns a second instead of 250 | 44.4, 43.9 | 12 |
| A class is common from 1 address per host instead of 4 | 43.3 | 11 |
| A CIDR past its delay counts twice instead of 4 times | 42.6 | 15 |
| Size first, and the delay only within a class | 40.4 | 21 |

| Combined, seeds 1 and 3 | CIDRs per host |
|---|---|
| Size first, and 32 times | 40.0, 41.4 |
| **Also a host's share of the returns follows its share of the ranges (chosen)** | 39.0, 40.2 |
| Also return fragments in their reuse delay | 38.7, 39.6, for 18% more records |

[size-classes.md](size-classes.md) rejected "size first" for its early reuse. The target now concerns reuse within 10 s, which stays under 0.3% here, and the routes. The threshold for a common class stays, because only 1,800 hosts showed its purpose.

Two further seeds ended with 38.7 and 41.8, so **the target of 40 is met only on average, within the noise.**

## On real daemons

One run each, of 340 daemons on 6 cores.

| Preset, commit | Starved, %; in the worst window | Reused within 10 s, % | CIDRs per host |
|---|---|---|---|
| `waves-75`, caaabcf5 | 0; 0 | 0 | 27.1 |
| `zones`, 2b5e413b | 0.44; **0.91** | 1.4 | 8.6 |

That `waves-75` reached only 73% full, and each of 340 hosts may return five times as many fragments as one of 1,800. `zones` misses the target of 0.1%. Its 52 starved starts were not traced. They can include the first starts of 34 joiners and moves of stable addresses between sites, neither of which the simulator counts.

## Defragmentation in a large fleet

Each host had an equal share of the 250 returns a second: one a minute among 16,000 hosts, also for a host that a burst had left with 100 fragments. Its share now follows its ranges, so the fleet's limit is the same.
