# A daemon's fixed cost: wake-ups

**Problem.** With 400 daemons on 6 cores, a steady daemon used 7.4 ms of CPU time a second, against a target of 2.5. Go's `sysmon` thread took 1.3 ms, waking it 0.3, the scheduler 1.2, and the links' reads and writes 1.9. The requests took 0.4.

**Cause.** The runtime's source shows why one event costs several context switches:

- Any ordinary system call wakes `sysmon`, which sleeps 20 µs and then goes back to its futex.
- A timer wakes `sysmon` in the same way. It also wakes the poller twice, because `epoll`'s timeout is rounded down to milliseconds.
- A stopped timer can stay in the heap, and still cause those wake-ups.

## Changes

Each row turns one change off in one executable: preset `fleet`, 40 daemons on one core with `GOMAXPROCS=1`, 25 s, tmpfs. Three such fleets ran at a time on a shared machine. Every run is listed.

| Without | CPU per daemon, % of a core | The same, linked with cgo | Frames/s |
|---|---|---|---|
| Nothing | 0.31, 0.30, 0.31 | 0.31, 0.33, 0.29 | 8.6 to 8.9 |
| One `timerfd` for the frequent timers, watched by the poller like a socket | 0.35, 0.33 | 0.43, 0.46 | 8.5 to 8.8 |
| Raw system calls on links | 0.35, 0.32, 0.35 | 0.34, 0.40 | 8.7 to 9.1 |
| Timer slack for `sysmon` with one processor | 0.31, 0.31, 0.33 | 0.30, 0.34 | 8.5 to 8.8 |
| A common tick for periodic work and the history | 0.30, 0.32 | 0.33, 0.32 | 8.3 to 8.7 |
| No heartbeat after another frame | 0.30, 0.29 | 0.34 | 9.6 to 10.2 |
| All five | 0.55, 0.56, 0.54 | 0.55, 0.60, 0.54 | 9.7 to 10.2 |

The first three overlap, because each reduces the wake-ups of `sysmon`. The CPU gains of the last three are within the noise. The slack would delay group commits with one processor, so a host with one CPU now runs two.

**A wrong measurement.** The first executables came from a plain `go build`, which links cgo and so cannot set the slack. That showed only when the request path seemed to need twice the context switches, for which we first blamed the commit's timer. In the next table, only the first and last rows used a static executable.

Two more changes were not measured separately. A keeper appends a change count at once, and needs one timer instead of two. The leak collector, which took up to 0.25 ms/s, no longer copies every allocation of the last minute every 5 s.

| `mass-failure`, 400 daemons on 6 cores, seed 8401, one run each | Needless refusals | Slowest, s | Frames/s | CPU, % |
|---|---|---|---|---|
| Before | 1,333 | 6.8 | 103 | 1.25 |
| The timers, sockets and heartbeats, with [N443](bugs/n443-start-behind-peers.md) | 0 | 1.6 | 34 | 0.84 |
| The same with the address history, later, under more load from other programs | 534 | 2.9 | 48 | 1.11 |
| Also the new refill, rounds and waves | 0 | 1.6 | 24 | 0.76 |
| Also a stabler tree, random snapshot thresholds, and the rest of this page | 1 | 2.002 | 22 | 0.66 |

The last run missed the limit of 2 s. No row meets the targets of 15 frames and 0.6%.

| Request path on a real disk, 600 held addresses, three alternating runs, µs | Before | After |
|---|---|---|
| One client, median | 649, 695, 540 | 660, 697, 574 |
| 64 clients, median | 2,225, 2,410, 1,876 | 2,170, 2,578, 1,955 |
| 64 clients, p99 | 6,137, 6,275, 5,930 | 7,640, 8,579, 5,822 |

"After" includes the address history and pools. An earlier series had medians up to 14% higher with 64 clients. The higher p99 was not traced; turning the `timerfd` off did not lower it.

**Cost.** `sysmon` also preempts goroutines. While it sleeps, a long callback that makes no system call is not preempted. A second processor serves requests meanwhile, unless `GOMAXPROCS` is 1. The allocation log and the history are written up to 0.5 s after a request instead of 0.1 s.

## A replica of 16,000 members

A snapshot of over 300,000 ranges held the event loop for 152 ms. It now copies the ring's buckets by reference, in 5 ms, and is encoded outside. [One daemon in a fleet of 16,000](large-fleet-daemon.md) has the other costs.

## Not built

**Fewer heartbeats.** They are 4.2 of a steady host's 11 frames a second, and about 0.7 of an idle one's 1.2 ms/s.

- *TCP keepalive* shares its timeout with `TCP_USER_TIMEOUT`. At 1.5 s it allows one probe, which is never retransmitted, so one lost packet would end a link. It cannot detect a paused process either.
- *Alternating heartbeats*, one per link and not one per direction, would halve them. But a one-way cut would take 5.5 s at one end instead of 3.5 s. The range in which a pause is detected is as wide as the period, so 5 to 7 s would become 3 to 7 s, which an overload reaches, or 5 to 9 s. A paused host delays its subtree's waves for that long.

So each direction of a link costs half a frame a second, and the target of 6 needs fewer links than the present 11.6.

**Fewer change counts.** They are 3.3 of those 11 frames: three for each change. Every batching widens the 250 ms in which an image can lack an allocation unnoticed, and one keeper instead of three fails with its host. An image that lacks only releases causes no duplicate, so their counts could wait. But such an image brings released allocations back, and the manual promises to detect it after 0.3 s. The last row below is the most that this could gain, so the promise stays. A count already replaces its link's next heartbeat.

**Timers on the common tick.** The sync of other hosts' counts and the gate's batched scan were moved to the tick, and the disk's monitor skipped its timer after a finished write. That gained nothing measurable, and was not kept.

| `fleet`, one core each, at the same time on a saturated machine | CPU, % | Voluntary context switches/s | Frames/s |
|---|---|---|---|
| Unchanged: 56 daemons; 40 daemons | 0.44; 0.41 | 51; 97 | 9.4; 10.7 |
| Timers on the tick | 0.45; 0.40 | 52; 93 | 10.7; 11.6 |
| Also no count for any release: 56 daemons | 0.40 | 51 | 9.1 |

Each figure is one run, and the frames vary by more than 1 between runs. A kernel profile of 57 steady daemons is flat: context switches 20%, the API 14%, the event loop 14%, `sysmon` 10%, writes to links 10%, and commits 8%.

**The floor of the frames.** Both ends of a link must write every 2 s to keep the detection times. Six gossip links and two matchmakers make 10 link ends per host, and so 5 frames a second before any work. Change counts and waves come in bursts, and add about 3. So the target of 6 needs slower detection, or one matchmaker.

**TLS resumption.** Handshakes were 3% of the CPU time of a mass failure.

**One versioned record per host.** Only the endpoint is a host's own replaceable state. A count must stay near its host, other hosts write and save the joiners' entries, and a split report describes a domain. A common record would add a dissemination rule for each, beside the old messages that cluster version 4 needs.

**One stall detector.** The detectors now share a tick, but measure different queues: the event loop's timers, the goroutines behind the socket, the disk and the machine. They were not merged.
