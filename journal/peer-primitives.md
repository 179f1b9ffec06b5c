# One set of peer primitives

**Problem.** A review of commit 4c224661 counted 7 ways to detect a local stall, 14 to ask peers, and 6 to spread a fact beside the replica. It estimated that one of each would save 1,800 lines. The condition for each merge was that it deletes more than it adds, while 4c224661 stays a peer.

## Facts about hosts

**Kept: one publisher.** Change counts, endpoints, joiners, failed disks and split reports each collected unsent values, paced them and checked the flood budget in their own way. `hoststate.Publisher` now does that in seven places. It added 130 shipped lines and removed 150. Split reports had never checked the budget, although the manual said so; now they do.

**Not built: one versioned record per host.** Only one of the four facts is a host's statement about itself to the whole fleet.

| Fact | Author | Subject | Recipients | Ends | Lines |
|---|---|---|---|---|---|
| Endpoint | The host | Itself | The fleet | With an epoch | 123 |
| Change count | The host, after a sync | Itself | Three keepers | Never; logged | 380 |
| Joiner | Its peers | A daemon without a row, which may be dead | The fleet | With an epoch or a probe; logged | 303 |
| Split | Any host | A domain | The fleet, through a collector | After 45 s | 279 |

A record that every host gets would carry each count to the fleet, which [version 5 has just ended](change-counts.md). A record could replace the endpoint's message, but all four kinds must stay for 4c224661, and so must the logged forms. So it would delete no line. It is worth another look when version 4 is no peer, for at most the 123 lines of `endpoints`.

## Stalls

The event loop has two detectors left: `Task.MeasureLateness`, and `env.ActiveClock`, which also counts a disk that holds the frames. Two more run outside it.

| Detector | A stall is | Why it differs |
|---|---|---|
| `ActiveClock` | Over 0.25 s without a sync | It polls only during a verification or `init`. |
| The API's arrival clock | 1.8 s without a request or its probe | It must work while the loop is blocked. Other readings would hide starvation. |
| The transport | 4 s between heartbeats | Its report must precede every link's events. |

A draft gave those three one `StallDetector` type. It added 36 lines and removed 20, and still lacked a clock for the transport. What they share is one subtraction, so it was dropped.

## Asking peers

`protocol/query` serves `check` and the guards, `recover`, `history`, and every liveness probe, including those of `leave`, `reclaim`, splits and failed rounds. The rest were read, and not converted.

| Loop | Why `query` does not fit |
|---|---|
| Witnesses, 18 lines | An answer counts however late it is. A query drops it after its timeout, and a long timeout slows the repeats. |
| The probe of a joiner's predecessor | The answer of 4c224661 has no query ID. A liveness probe could replace it, but the handler for old peers and the retry of a first epoch would stay, and each probe would be sent three times. |
| The unsynced probe of declared hosts | It must last exactly as long as its round. |
| Rounds, quorum writes, `init`, plan changes | A vote or an epoch ends them, and a retry changes the recipient. |
| Orders and claims | Their timeouts follow the measured round trip. |

**Wrong guess.** As with [the other restructurings](shipped-lines.md), the estimate took mechanisms for copies. The saving was 20 lines.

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
