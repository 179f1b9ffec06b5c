# Checking a fleet that keeps changing

## Problem

`ringlet check` must find duplicates and disagreement among 1,800 hosts and a million allocations, from a daemon with a 30 MB budget. The hosts answer at different times while space keeps moving, so a simple comparison reports faults that do not exist.

## What a host reports

| Option | Coordinator's memory | Verdict |
|---|---|---|
| Every allocation with its ID | about 80 MB of CNI IDs per million (calculated) | not built |
| A bitmap of held addresses and one of owned addresses, folded into a union and a "seen twice" set | four bitmaps of at most 128 kB for a /12 (calculated) | chosen; IDs are requested only for suspects |

The request is one broadcast. Hosts delay their answers at random, so that about 2,000 arrive per second. Silent hosts are asked again until 3 s bring no new answer (see [command-guards.md](command-guards.md)).

## Telling faults from changes in transit

- **Duplicates.** An address that is released, granted and allocated between two hosts' answers is seen twice. The first pass therefore yields only suspects. A duplicate is reported if the same holders name it in two further passes, the second of which starts after the first has ended. Those passes cover 1,024 addresses. Counting the other suspects as findings gave a false alarm on 1,800 daemons, and could leave a real duplicate unnamed. With more suspects, the check now first collects the bitmaps up to twice more. It intersects them per host, because a range that moves during every poll is in every "seen twice" set.
- **Rings.** Digests are rarely equal in a busy fleet. The ring's hash is a sum, so the *difference* between two hosts' hashes of a segment is unchanged by any record that both have merged. A record in transit changes the difference from pass to pass, and a record that one host permanently lacks keeps it constant. A disagreement is reported if one of 64 segments has the same non-zero difference in three passes over 3 s. [N706](bugs/n706-slow-record-is-a-finding.md) has since raised that to 30 s.

On 100 real daemons in three sites, while random hosts allocated and released 500 addresses at a time, all 8 checks had suspects or differing hashes after the first pass: a single-pass check would have failed every time. All 8 passed in the second, after 1.64 to 1.67 s. An idle cluster of 4 hosts with 51,000 allocations passed in one pass, in 38 ms. Planted duplicates, double ownership and a missing record are caught in tests on a virtual clock.

## Limits

- A permanent difference can be masked in one run, if another record of the same segment is in transit during a pass.
- Two running copies of one data directory answer under one node ID, and only the first answer counts.
- A host that is neither in a member table nor an owner is checked only if it answers before the last known host.
