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
