# One set of peer primitives

**Problem.** A review of commit 4c224661 counted 7 ways to detect a local stall, 14 to ask peers, and 6 to spread a fact beside the replica. It estimated that one of each would save 1,800 lines. 4c224661 had to stay a peer.

A first attempt kept a merge only if it deleted more lines than it added, and so kept one. The second kept every merge that removes a mechanism.

| Job | Result | Shipped lines |
|---|---|---|
| Detect a stall | One type, `stall.Detector`, in place of four | +58 |
| Ask peers | Five more loops use `protocol/query`. Votes and the request path keep their own. | +82 |
| Spread a fact about a host | One publisher | −20 |
| The same | One versioned record per host: built, measured and removed | +141, then −141 |

**Wrong guess.** The estimate took mechanisms for copies. Each private loop had 10 to 30 lines, and stating its differences to a shared one takes as many. The gain is one implementation to read and test, not size.

## Stalls

A stall is a long gap between two heartbeats. `stall.Detector` measures those gaps, and has a clock that omits them (6f4ee873). The first attempt had overlooked the storage timers.

| User | Heartbeat | Shortest stall | Enabled |
|---|---|---|---|
| `env.ActiveClock` | A successful sync | 0.25 s | During a verification or `init` |
| The storage timers | A reading of the timer | 0.3 s | While the health monitor runs |
| The API's arrival clock | A request or its probe | 1.8 s | While the probe runs |
| The transport | Its heartbeat to the peers | 4 s | Always |

No threshold changed. The old and new arrival clocks gave equal results on 5 million random operations.

**Not built: one instance for the process.** The heartbeats of one activity would hide the starvation of another, and a hanging disk must stop `ActiveClock` but not the storage timers. `Task.MeasureLateness` stays too. It has no state or threshold, and four callers use it to measure the delay of the event loop.

## Asking peers

`protocol/query` already served `check` and the guards, `recover`, `history` and the liveness probes. It gained a fixed `Interval`, `Repeat` and `Cancel`, and may run without a timeout. No message format changed.

| Loop | Commit | Lines | What it lost | Change of behavior |
|---|---|---|---|---|
| The unsynced probe of declared hosts | 1b3e07b6 | +37, with `query`'s part | A second table of tokens | A round without declared hosts no longer counts toward the limit of commands. |
| Copies of the history | 5082eb17 | +6 | Its pending request and timeout | None |
| Witnesses | 409e7576 | +18 | A deadline for each witness; matching by incarnation | A new link repeats the request at once. Answers after a confirmed one are dropped, as the network may do. |
| The probe of a joiner's predecessor | 3ab346fc | +22 | Its own question | See below. |
| Consents to a handover | 4833d199 | −1 | Its awaited hosts and timeout | The handover begins in the event of the last consent. |

- **Witnesses.** 4c224661 repeats the request's incarnation without reading it, so that field now holds the query's ID. Both are 63 random bits. `TestWitnessOfTheOtherReleaseConfirmsARebootedHost` runs both directions on real daemons.
- **Predecessors.** The old answer has no ID, so the joiners now use the liveness probe, and only answer the old question. An entry still ends only through an answer to a probe that began after it existed. An unconfirmed host neither sends nor answers that probe, so an unanswered one is repeated in every epoch, not only the first. **Cost:** while an active predecessor is silent, each host that has the entry makes three attempts about every 16 s. Its suspension ends that.

The simulated tests, 3,000 campaign seeds from 83000001 and the 19 mutations that were run for these files pass.

These were read, and not converted:

| Loop | Why it is no query |
|---|---|
| Rounds, quorum writes, `init` | A higher ballot or an epoch ends them, the awaited hosts change with each answer, and a retry has other recipients or a new ballot. |
| Plan changes | No message answers them. The decided plan arrives by gossip. |
| Orders and claims | A start waits for them. Their timeouts follow the measured round trip, and a late answer still brings addresses. |
| The challenge of a second incarnation; a gateway's substitutes | The first is one message that is never repeated, and the second renews a lease. |

## Facts about hosts

**Kept: one publisher.** Change counts, endpoints, joiners, failed disks and split reports each collected unsent values, paced them and checked the flood budget in their own way. `hoststate.Publisher` now does that in seven places. Split reports had never checked the budget, although the manual said so; now they do.

**Lost: one versioned record per host.** Commit 55fe1496 has it, and ec9613a1 removes it. Each host floods one record with a version, its change count and its new endpoint, at most every 250 ms and within the flood budget. The other facts cannot join it: peers write about a joiner, which may be dead, a split concerns a domain, and a host with a failed disk can send no ordinary frame.

**Simulated** with `tools/simulate-space -preset fleet-split -fill 0.3 -hosts 225`, seeds 1 to 3, per host and second. No start waited in any run.

| Design | Frames | Bytes | Failed tests of `verification` |
|---|---|---|---|
| Counts to three keepers, endpoints to the fleet (kept) | 6.4 to 6.8 | 509 to 536 | 0 |
| The record, and counts to the keepers too | 552 to 593 | 42,798 to 45,998 | 2 |
| The record alone | 548 to 587 | 42,526 to 45,584 | 5 |

- **The facts have different recipients.** A count changes with every start and only three hosts need it. An endpoint rarely changes and every host needs it. One record has the rate of the first and the recipients of the second.
- **The newest version must not win.** A restored disk writes a higher version with a lower count, which would erase the proof that it is stale. So counts still need their own table and log entry.
- **It replaced no code,** because the messages of 4c224661 stay.

The failed tests were not analyzed, since the traffic decides. Among those of the record alone are two that boot an image which lacks a transfer.

## The overlay's packages

**Problem.** `overlay` was one package of 6,560 shipped lines. Its link type embedded five structs of the gossip, and any component could read any field of another.

| Package | Job | Imports | Lines |
|---|---|---|---|
| `link` | The link table, handshakes, and the types that all share | `expiring` | 1,827 |
| `topology` | Which gossip links to dial; seeds | `link` | 1,888 |
| `gossip` | Tree, pushes, waves, pulls and epochs | `link`, `ringdiff` | 2,093 |
| `router` | Messages, direct and standing links | All of the above but `ringdiff` | 754 |
| `expiring` | A bounded cache | | 70 |
| `overlay` | Connects them, and forwards calls | The first four | 383 |

The total rose by 455 lines, to 7,015: constructors, forwarding methods, imports and the comments of exported names. The gain is that the compiler now enforces those imports, and hides the state of the tree, the pulls and the walks.

Three cycles had to go:

- **Links held the gossip's state.** `gossip` now keeps it in a map by link ID, with a slice of its neighbors for the loops. The table asks for the deadlines of queries through `link.Events`. An opaque field on the link would have saved a map lookup for each frame, but `link` would still have owned that state.
- **The handshake called the seeds and the router.** It has `link.SeedPolicy` and `messaging.Network` instead.
- **Methods of the link table and the host followed walks.** They moved to `topology`.

A program on `go/types` then moved the files, and exported exactly the names that another package uses.

**No behavior changed.** The traces of 100 campaign seeds are identical. So is a checksum of all 4.3 million frames that the overlay's fleet tests send, with each frame's link, barrier and virtual time. The 24 mutations that patch these packages or name their tests are still detected. `BenchmarkLearnedRecord` (**simulated** fleet, real time) allocates the same. Its median of ten runs is 876 ns a record, and was 910 ns; the machine was busy, and single runs ranged from 674 to 1,141 ns.

**What remains.** The tests that run whole overlays stay in the top package. They alone need 51 of the 240 newly exported names: mostly limits and frame bodies, and the six methods of `gossip/inspect.go`. The tests of single pulls moved to `gossip`, where a replica and one link replace their fleet of two hosts.
