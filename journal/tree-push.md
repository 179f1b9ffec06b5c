# Tree push

## Problem

Pushes were 69–81% of all bytes in scarcity, 90 kB/s per host among 1,800 real daemons. Each record crossed about three links per host, at about 33 bytes. Batches of 400 ms on every hop also put a record's last host up to 1.9 s away. The targets are 20 kB/s and 1 s.

## Options

| Option | Outcome |
|---|---|
| Plumtree as published | Not built. Its announcements name each record on each lazy link: 4 links × 8 bytes is three times the record. With a thousand sources a second, duplicates also prune several links of one cycle at once. |
| Flooding with small records | Not built. At three copies, even 7 bytes a record exceed the target, and the delay stays. |
| A tree computed from the member table | Not built. It is wrong around every unreachable host. |
| **A distance-vector tree, in which a link between two different roots pushes** | Chosen, `3c5ad78`. Convergence never depends on the tree. Lazy links carry one summary a second instead of announcements, so the existing pull is the repair, and the two rules of causal delivery are unchanged. |

## Each change's gain

**Simulated**: `BenchmarkGossip`, 900 + 600 + 300 hosts, 80 ms between sites, one record per grant, the worst of three seeds. "Flood" is the same code with every peer treated as version 1.

| 1,000 grants a second | B/s per host | Busiest host | Site pair | Record to last host |
|---|---|---|---|---|
| Flood | 101,428 | 171,654 | 148,828 | 1.90 s |
| Tree | 36,183 | 212,670 | 160,586 | 0.50 s |
| Tree and member indexes | 11,120 | 64,542 | 49,822 | 0.50 s |

At 100 grants a second the three send 11,256, 4,267 and 1,982 B/s. The tree does not help the busiest host, which has five children: **it stays at three times the target**. Limiting children to two would halve that and double the depth; not tried.

A per-link dictionary of hosts would be as small as indexes, but costs about 100 kB per link, which a simulation of 10,000 hosts cannot hold. A checksum over the identities makes a different table under the same number harmless.

**Causal messages on direct links** (`61abd8a`). Every export is relayed to 20 voters, and each summary started a ring comparison. Replaying the changes since the link's previous message, in `simulate-space -preset scarcity-one-site -hosts 450` (simulated, one seed): comparisons fell from 61,956 to 2,273, the mean host from 13,979 to 8,526 B/s, and the busiest from 435 to 102 kB/s.

**Convergence after a heal**, under 100 grants a second, after 12 s (simulated, `BenchmarkHeal`; one seed for the flood, the worst of three for the tree):

| | Site split | One-way | Random half | One host | Paused site | Paused tenth |
|---|---|---|---|---|---|---|
| Flood | 1.41 s | 1.46 s | 1.06 s | 1.50 s | 1.62 s | 1.14 s |
| Tree | 0.50 s | 0.55 s | 0.49 s | 0.49 s | 0.49 s | 0.56 s |

I had expected small clusters to be the easy case. They took up to 1.29 s, because one or two dials of 1 s were all that could notice the heal. Overlapping redials every 400 ms (`fd32a4e`) brought all of them under 0.8 s.

## Late starts at splits and heals

Real daemons, 50 per virtual machine of 8 cores, data directories in memory, 1,000 starts a second at 93% full on two fifths of the hosts. Each split lasts 10 s and leaves 5,200 to 6,600 records to exchange. Three machines ran each build once, in rotated order; the ranges cover a site split and a cut through a site on each.

| Build | Late before | In 4 s after the split | In 1 s after the heal | Slowest then | Sent per host | Last record after the heal |
|---|---|---|---|---|---|---|
| `4aa8a3e` | 9.5–12.5% | 22–29% | 11–31% | 445 ms | 40.7, 40.7, 42.1 kB/s | equal digests after 2.3–11.7 s |
| Matchmaking, flood | 0–0.1% | 0% | 2.1–13.5% | 120 ms | 25.4, 26.4, 26.9 kB/s | 0.29–0.48 s |
| Matchmaking, tree | 0% | 0–0.1% | 2.0–9.3% | 101 ms | 13.5, 14.3, 14.9 kB/s | 0.29–0.54 s |

So the changes beside the overlay, matchmaking above all, and not the tree, removed most late starts. With few records to exchange (70% full), the heal of a cut made 0.6–0.9% late for one second, against none for `4aa8a3e`, which has no standing links to reopen. That lighter load also costs 1.9–2.2% of a core per daemon, against 1.3–1.5%, and 1.7–1.8% with the flood.

**The spike at a heal remains.** For 200 ms the machine is saturated, by about 30 ms of work per daemon. Of the samples, 12% are ring comparisons, 12% merges of pushes, 11% garbage collection, 12% the scheduler and 6% handshakes. No lock or log write stands out. Two attempts to spread it failed (`e4d5f08`, removed in `27b5fd9`):

| Attempt | Late after a site split | After a cut |
|---|---|---|
| Large pushes in steps of 20 ms, six runs, against the same without | 3.1% against 3.1% | 5.1% against 6.1% |
| That, and a random delay of up to 300 ms before a new link's first pull, twelve runs | 3.0% against 4.1% | 8.6% against 8.6% |

Runs of one build differ by a factor of ten, so none of this is a gain. What is left to try is less work: comparisons transfer up to 64 ranges for each that differs, in the plain encoding.

## Restart, memory and idle CPU

Encoding and loading a ring of 100,000 ranges now allocate 2.5 and 14.7 MB instead of 19.1 and 24.6 MB (`f08b3f8`, `BenchmarkLargeReplica`). A trace of an idle daemon showed a wake-up for each postponed socket deadline, so deadlines are now set only when near. On the same three machines:

| 50 daemons | `4aa8a3e` | Now |
|---|---|---|
| Idle CPU, mean | 0.11, 0.12, 0.12% | 0.16, 0.12, 0.12%; before the deadlines 0.17, 0.13, 0.15% |
| Idle, sent | 68, 70, 69 B/s | 137, 132, 133 B/s |
| Median restart, with 104,000 and 97,000 ranges | 99, 95, 164 ms | 93, 107, 186 ms |
| Highest resident memory in that run | 26.3, 26.5, 26.9 MB | 31.6, 31.4, 31.6 MB |

Less garbage did not shorten the restart. Of the event loop's samples, 57% is the replica's log entries, 26% the allocator's. Of 32 MB in a later run with 20 daemons, 14.5 MB were pages of the executable and 10 MB live heap, of which the ring had 3 MB. Over half of the garbage came from operations on address sets, and under a tenth from gossip.

## Later

[Waves](waves.md) replaced the tree per site, its timers and the replay on direct links.
