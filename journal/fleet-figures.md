# Checking and measuring cluster version 3

[Fleet figures of earlier commits](earlier-fleet-figures.md) has the final figures. This page has the runs that led to them.

## Checks that could not fail

| Check | Fault | Change |
|---|---|---|
| Convergence | A heal passed if no common digest was seen, which under load is the normal case. | A heal needs proof: a common digest, or the arrival of every earlier record. |
| Needless refusals | Any 11 silent members counted as a lost quorum. | The history names the voters. An excuse must hold under both the old and the new rule. |
| The gate | The testbed turned it off. | It is on. |
| Space return | A failed `recover` excused the stranded space. | Any `recover` ends that excuse. |

Comparing whole rings after a heal was rejected. The API has no versions, and each reading of a large ring added about 10 MB to that daemon's peak memory. Timing records needs debug logs instead, which cost about 5% of the daemons' allocated bytes.

The proof of a needless refusal is still weak. It needs a recipient that ran throughout the preceding 2 s, so it proved only 7 of 5,285 refusals on resumed machines at 88% full. All refusals are therefore reported.

## The mass failure, step by step

1,800 daemons, seed 11, one run each, not all on the same machines. Other work landed between the commits, so a row is not one isolated change.

| Commit | Adds | Refusals | On hosts without a fault | Slowest, s | kB/s per host | Peak MB | Ranges |
|---|---|---|---|---|---|---|---|
| cc51cfe; 33 of 36 histories | | 9,295 | 5,902 | 2.80 | 37 | 54 | 80,000 |
| 85e6927 | Epoch-only messages, receiving while suspended, the deadline from arrival | 5,285 | 0 | 1.81 | 16 | 56 | 60,000 |
| 092b5f9 | Pause recognition, version vectors | 2,194 | 2 | 2.36 | 17 | 47 | 60,000 |
| 4e07dc7 | One order for a long queue, deferred catching up, a memory limit | 775 | 35 | 2.17 | 26 | 42 | 80,000 |
| 132520d; three new seeds | Shorter waits, smaller retries, limited handshakes | 142, 66, 15 | 110, 3, 13 | 1.59 | 18 to 25 | 38 to 43 | 65,000 to 74,000 |

At 85e6927 a resumed machine was saturated for over 6 s, and its daemons spent 45% of their samples on frames that had queued during the pause. At 092b5f9 each of its bursting hosts had 350 waiting starts, and got 20 to 40 addresses per round trip. Larger orders fixed most of that, but they cost ranges and delay healthy hosts: [size classes](size-classes.md) has that trade-off.

The needless refusals that remain are on healthy hosts. Those that were read say that the event loop did not respond for over a second. **The cause is not isolated.** `waves-75` has needless refusals too. One candidate is `listFreeCIDRs`, which runs on the event loop for each inventory and took 24% of the CPU time with 100,000 ranges.

## The campaign

| Commit | Schedules | Failures |
|---|---|---|
| 1009dc8 | 1 million | Four duplicates with [one cause](joiners.md), a restored sole voter. One `recover` that waited for a joiner of a defunct domain. All fixed. |
| 7fbf15b | 1 million | A joiner handled a message before the preamble that preceded it. Fixed. |
| 132520d | 3.87 million | Five, none a duplicate: see below. |
| f4c7173 | 200,000 | None |
| c490add; 25b041b | 250,000; 1 million | One duplicate each (seeds 1110205840 and 1120716290), from [the baseline of `recover`](recovery-under-churn.md#mistakes). b126b70 fixes both. |

- Seeds 939831162, 942823929 and 945443467 reported a second value for an epoch. A sole voter had decided the first, and a restore erased its only copy. The schedule now restores a disk only once one peer has its epochs, as it already did for its ring.
- Seed 942245151 led to [a sequence for each process](restored-sequences.md). A restored host had forgotten two grants that later records had replaced, so nothing proved its state old. It reused a sequence number, and a peer's vector covered a record that its ring lacked for 18 ms. A duplicate would need a takeover from that ring before a push or the audit.
- Seed 948440354 led to [new rules for joiners](joiners.md). A new site's first domain made a host its voter while that host was cut off. The host joined a second domain and left, so the first lost its quorum. It owns no address, and `recover` ends it, but the simulated operator does not run that after a `leave`.

A scripted scenario for the defunct domain was tried in five forms. The guard against the last host's `leave` stopped each, so that fix has a unit test, and was confirmed on the failing seed.

## A slow `init`

Waiting hosts now recheck their paths to the seeds, which replaces links. The proposal of `init` followed the reverse path of a seed's answer, about a second old, and every seed must vote. On 1,800 daemons, `init` took 68, 12 and 20 s instead of 9 s.

| 600 simulated hosts | Result |
|---|---|
| Before | 6 of 16 runs needed a second ballot. |
| The proposal dials each seed (chosen) | 1 of 16. On real daemons, 13 cold starts took 9.3 to 12.9 s. |
| Also keep a replaced link for 800 ms | Up to 15 hosts missed the founding, against 2 without it. |

## Many daemons on one machine

1,800 daemons fit on 32 cores while the ring changes slowly, as in `lost-site`, `split-surge` and `waves`. Their data must be on tmpfs: on one shared disk, a sync took up to 15 s. The first such run exposed [a collapse that outlived its load](overload.md).

`mass-failure` does not fit. Every host learns every record, so that work grows with the square of the fleet. One run each, on different seeds:

| Commit; data on | Refusals | Needless | Slowest, s | Dials per grant | Duplicates or losses |
|---|---|---|---|---|---|
| b295d05; disk | 85,666 | 20,637 | 5.0 | 569 | 0 |
| c490add; tmpfs | 17,302 | 14,021 | 6.4 | 3.3 | 0 |

In the second run the processors had no idle time for over a minute, and the fleet then recovered by itself.

The fragmentation presets ran alternately on two commits, with three workloads that were chosen before any result ([method](earlier-fleet-figures.md#method)):

| | b295d05 | 703e2fe |
|---|---|---|
| `waves`, CIDRs per host | 11.5, 13.0, 13.0 | 9.5, 7.4, 10.4 |
| `waves`, refusals | 3,223, 1,653, 2,034 | 370, 2, 163 |
| `leak`, CIDRs per host | 18.6, 24.5, 26.0 | 12.9, 18.3, 17.2 |
| `leak`, refusals | 6,892, 6,396, 15,462 | 192, 2,765, 4,049 |
| `waves-75`, ranges; the newer commit is 80953b1 | 90,672, no result, 112,522 | 86,481, 125,153, 115,569 |
| `waves-75`, refusals | 79,448, no result, 67,609 | 38,182, 43,147, 71,021 |

`waves` still misses its target of 9 in the two workloads with larger bursts. There are two likely causes, which were not separated. Most founders own 512 addresses, so a burst of 560 or 660 needs more urgent transfers. And overload makes more transfers urgent: on several machines, and with the presets' defaults, 132520d had 8.99 and 9.00 in `waves`, 12.2 and 12.8 in `leak`, 3.75 and 3.76 in `split-surge`, and 69,352 and 67,878 ranges in `waves-75`.

Two parallel tests once drew the same loopback subnet with different ports. A partition drops packets by address, so one test cut off the other's hosts. A testbed now reserves its whole subnet.

## Against earlier commits

One machine of 8 cores, alternating: `herd-1s --hosts 45 --cidr 10.32.0.0/17 --fill 0.7 --duration 20s`. The runs differ more than the commits' latencies do.

| | 3a977ae | cc51cfe | 132520d |
|---|---|---|---|
| Late, % | 0, 0.32, 3.0 | 0, 1.8, 0.53 | 0, 0, 0 |
| p99 in the burst, ms | 3.4, 5.4, 13.7 | 2.3, 11.3, 9.0 | 2.4, 6.4, 5.7 |
| Sent per host, kB/s | 0.5, 0.4, 0.9 | 1.3, 1.2, 0.9 | 1.0, 1.0, 0.9 |
| CPU per daemon, % of a core | 0.8, 0.8, 1.3 | 1.5, 1.8, 1.5 | 1.2, 1.7, 1.7 |
| Mean peak memory, MB | 16.9, 15.6, 15.9 | 21.4, 19.9, 19.9 | 21.4, 21.5, 21.5 |
