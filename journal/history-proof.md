# What the history may conclude

## Problem

A model that tested commit 6a547762 found fourteen bugs in the [history](address-history.md), N513 to N526. Most were inferences that hold on a healthy host: continuity from an equal ID and address, ownership from the ring, completeness from the wall clock and from an index of files. [The internals](../docs/internals/history.md#what-counts-as-proof) list the proof that each statement needs now.

## Identity

| Option | Outcome |
|---|---|
| The log's sequence number | Rejected: a snapshot does not keep it for each allocation, and a restored disk repeats it. |
| The start time, in the log | Rejected: the allocator would need the wall clock, and a wrong clock would become durable. |
| A new entry kind | Rejected: 6a547762 refuses to replay it, so it would work only after the cluster version is raised. |
| **A random base for each process plus the allocation's revision, as an attribute** | Chosen. An older daemon can only drop it, which leaves a gap. It needs no cluster version. |

Segments keep their file format, with new optional keys. Every new statement uses the existing events, so a daemon of 6a547762 that reads a new segment also sees its gaps. It does not apply a retraction to a period that has ended.

## Clocks

A step shows that one of two settings is wrong, but not which.

| Option | Outcome |
|---|---|
| Ignore the step until it has lasted some time | Rejected: every correction by NTP would stop the history for that time, and a longer error still needs an answer. |
| Shift the earlier records by the step | Rejected: a suspended virtual machine also steps, and its past was right. |
| Widen every earlier time by the step | Rejected: one correction of 2 s would make months of history incomplete. |
| Compare with the peers' clocks | Rejected: a wrong time server moves them all. |
| **Believe the later setting; retract a short-lived earlier one, and restore it if the clock returns** | Chosen. The retraction is a batch with an earlier end, so it travels with each copy. |

The hour after which a setting counts as settled is a judgement: it covers the first correction after a boot, and bounds what a step can turn into a gap. A clock that is wrong for the whole life of a process cannot be detected.

## The model

`TestAnswersAgreeWithTheModel` checks each answer against what the clients saw, under the simulator's faults. Its first 400 seeds found one bug of the new code, in 6 seeds: a transfer joined the donor's wrong clock to the recipient's right one. After that fix, 2,200 seeds passed, 1,500 of them fresh. The model starts each process on a right clock, and has no false evidence and no clones. `TestHealthyFleetHasNoGaps` keeps "gap" from being the answer to everything. Each of 20 mutations in `rules_history.go` removes one rule, and a test detects it. Four first went undetected, and their tests were tightened or added.

## Measured

`benchmark-local --suites socket --held 600`, on four cores of a shared machine, alternating between builds. Each figure is the median of five runs, with their range.

| p50 of a start, µs | 6a547762 | With identities |
|---|---|---|
| Disk, one client | 459 (344 to 643) | 473 (338 to 561) |
| Disk, 64 clients | 1,594 (1,112 to 2,064) | 1,638 (1,170 to 1,850) |
| tmpfs, one client | 131 (123 to 167) | 136 (126 to 147) |
| tmpfs, 64 clients | 883 (866 to 1,089) | 1,175 (1,103 to 1,439) |

Only the last row, which saturates the processors, differs by more than the runs do. There, a build without identities had 1,077 µs, and one that wrote the reply outside the allocator's mutex had 1,084 µs. The mutex stays: without it, a pause after the reply lets a batch end after an allocation that it lacks.
