# Address history

## Problem

The only record of who had an address was the daemon's log, which disappears with its pod. Hosts live 36 hours on average, and questions come days later. In one trial, 26 refused starts left no log line at all.

## Decisions

**What makes an answer complete.** The first idea was to list the hosts whose records are missing. That fails: a host whose three copies are all lost is in no member table and in no file, so nothing names it. Instead each host records the ranges that it gains and loses. An answer about an address is complete only where the ownerships join up, by the version of the ring record. Any loss then shows as a gap, whatever its cause. A search by name has no such proof, and says so.

**Where copies live.** With lifetimes of 36 hours and a retention of 30 days, a segment must survive about 60 departures of its holders, so copies need repair.

| Option | Outcome |
|---|---|
| Two fixed peers | Rejected: all three are gone after a few days. |
| Rendezvous hashing | Rejected: one hash per member and source, and each holder needs a connection of its own. At one copy every 10 s those links never close, and their heartbeats would cost more than the copies. |
| The change counts' keepers | Rejected: they are defined only for a host that is alive. |
| **Successors on the overlay's first cycle, as a chain** | Chosen: one request and one answer per host every 10 s, on an existing link. |

Holders are the unfenced members, not the active ones. Otherwise a mass failure would start the copying of whole histories just when the fleet is busiest. The cost is that a dead, unreclaimed host counts as a copy.

The repair rate follows from the same numbers. At 16 kB/s, 180 MB take 3 hours; the estimate for losing the other two holders meanwhile is 0.3% per departure, or 20% in 30 days. At 256 KiB/s it is under 0.1% in 30 days.

**The source of events.** The design review proposed feeding the history from the write-ahead log. Its entries have no wall-clock time, and adding one changes the stored format and the request path. A second event queue in the allocator costs one slice append. It is separate from the log's queue, so a blocked standard error makes no gap. A crash loses up to 0.5 s of events, which is reported as a gap.

**No compression.** A typical batch has one or two events, and most of its bytes are random IDs. Without compression a search by name skips a segment with one `bytes.Contains`.

**The pod's UID is a header.** The daemon refuses unknown fields, so a new plugin beside the previous release's daemon would otherwise lose the pod's name and namespace in its fallback request.

**Diagnoses are events of the same history.** So `explain` works from any host, with no second store.

## Measured

`TestLookupAtAgreesWithTheClientsThroughChurnAndASplit` runs 10 real daemons through a split, a kill, a leave, a join and a destroyed host. Of 1,000 lookups, half of them aimed at an allocation, none disagreed with the clients: 520 found a holder, 47 of those on the destroyed host, and 15 reported a gap.

The cost, with `benchmark-local --suites socket --held 600` on two shared cores and a real disk, alternating between builds with the history off and on:

| Median of the runs | Off | On |
|---|---|---|
| One client, p50, first version (7 runs) | 692 µs | 679 µs |
| The same, with yields between batches (5 runs) | 606 µs | 622 µs |
| One client, the slowest request (5 runs) | 1.8 ms | 4.3 ms |
| 64 clients at about 20,000 requests a second, p50; p99, first version | 2.9; 8.4 ms | 3.0; 10.4 ms |
| The same, with yields | 2.8; 8.6 ms | 2.8; 9.5 ms |

The medians differ by less than the runs do, about 10%, so this bounds the cost only loosely. The tail is measurably longer. The guess that encoding a large batch holds a processor explained half of that at 64 clients, and nothing with one. The append to a file on the log's file system is the next suspect.
