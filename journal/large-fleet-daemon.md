# One daemon in a fleet of 16,000

**Problem.** The targets are 64 MB and 0.8% of a core, but no daemon had run with a site of 5,000 members, 200,000 ranges or 303 sites.

**Method.** `BenchmarkLargeFleet` in `internal/daemon` gives one real daemon the epochs, pages and waves of such a fleet, encoded as peers send them. The other members never answer, so it has no links, no rounds and no refill. The figures are single runs on three cores of a saturated machine. They include about 0.7 ms per event for the benchmark's own probe, and about 5 MB for the test.

| Event | 8 zones: before | After | 303 sites: before | After |
|---|---|---|---|---|
| Founding, ms of CPU | 170 to 240 | 250 | 360 | 290 to 340 |
| A page of 4,096 records, ms | 13 | 5.9 | 9.8 | 5.1 to 6.1 |
| An epoch with 10 joiners, ms | 2.2 | 1.7 | 4.4 | 2.7 to 3.4 |
| A wave of 1,500 records, ms | 4.8 | 4.0 | 4.5 | 4.8 |
| The overview of `status` and `/metrics`, ms | 20 | 9.7 | 82 | 19 to 33 |
| A snapshot, ms | 162 | 93 | 153 | 104 |
| 30 s of isolation, % of a core | Not measured | 16 | 40 | 22 |
| Peak memory, MB | 60 | 62 | 60 | 66 to 68 |

The executable, started on the benchmark's data directory, had a peak of 42 MB, and a state file of 3.7 MB. The benchmark's peaks are those of a snapshot, which adds 12 to 18 MB. The changes did not lower them, and links will add to them.

## Changes

| Cause | Change |
|---|---|
| A list of records names its hosts, which took about 31 bytes a record with 17,600 owners. | Snapshots, large log entries and the pages of a catch-up refer to the member tables, in about 11 bytes. That is the gain in the rows of the page and the snapshot. |
| `/v1/members` built and sorted its whole reply on the event loop. The testbed calls it every 2 s. | The loop copies 24 bytes a member, and the reply is streamed. |
| The overview sorted all owners, searched every domain for each voter, and built a map of all machine IDs. | It iterates, tests the voter's own domain first, and sorts hashes. |
| An isolated host rebuilt a map of 16,000 contacts, kept an error for each, and sorted all of them in every maintenance. | Contacts stay in one map with a class of failure, and only those to dial are sorted. Half of what remains is the 512 dials a second. |
| With routes, each epoch compared two whole tables, and scanned the ring for each joiner. | The delta names the rows, and one scan serves all. Not measured. |
| Each link pinned the epochs of its last summary. | It keeps their numbers. Not measured. |
| 64 KiB of deltas is less than the takeovers of one mass failure, so every host would fetch whole tables. | The limit grows with the fleet. Not measured. |
| A host without a genesis asked another peer for all tables every 0.3 s. | It waits at least 5 s. |
| The first state had space for about 14,000 founders, and [did not reach 24 seeds](bugs/n454-init-proposals-overflow.md). | It has space for about 23,000. |

**Wrong guesses.**

- An epoch's copy of the table's pointers was the known suspect. It is 2% of an epoch's cost, so it stays. The rest is spread over the topology's plan, the matchmakers' election and membership.
- References to the tables were first used for every page. In a fleet of 10 they took 70% more bytes than compressed columns, so pages use them from 1,024 members on.

## What remains

- The overview holds the event loop for 5 to 20 ms, and an answer with all member tables for an estimated 20 to 35 ms.
- An isolated host's maintenance takes 20 to 50 ms once it has 16,000 contacts. Local allocations do not use the event loop.
- A snapshot is built in memory. Writing it in parts would remove most of the peak.
