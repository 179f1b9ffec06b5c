# How quorum writes reach the voters

The floods and `resume` below were later replaced: see [unicast-rounds.md](unicast-rounds.md).

## Problem

An admission or an export must reach 11 of 21 voters. The first version flooded both through the site, because a flood works over any path and needs no new connection. But it costs a frame on every link. A profile of an import and a count for the fragmentation benchmark (37,000 single exports) showed that exports were the limit on scale.

All figures are simulated: `go test ./internal/protocol/membership -run x -bench Fleet -benchtime 3x`, 1,800 hosts in sites of 900, 600 and 300, seeds 1 to 3. Runs are deterministic, so their order does not matter. Traffic is the mean for the whole fleet until 5 s after the operation, gossip of the result included. Latency is the worst of the three seeds. The simulator charges no CPU time, so it flatters floods and handshakes.

## Exports

1,000 exports from the 900-host site at 200 a second:

| Design | Commit | Frames | Bytes per host | Dials | Worst claim |
|---|---|---|---|---|---|
| Flood the site | `2f707c1` | 7,489,000 | 523 kB | 900 | 167 ms |
| Send to each voter | `c610076` | 434,000 | 230 kB | 21,680 | 179 ms |
| Send to one voter, which relays | `d516893` | 333,000 | 135 kB | 1,983 | 179 ms |

Sending to each voter was the obvious fix, and it trades frames for TLS handshakes: a voter keeps 128 inbound direct links, 900 donors evict each other, and nearly every export dials 21 times. With a relay, the donors spread over the voters, about 43 each, and the links among the voters stay open. The relay keeps no state. Its cost is that a dead relay delays an export by 150 ms, after which the donor floods.

A voter used to scan all its stored writes against the ring at every request, which took 26% of the CPU of a simulated import. It now scans when the writes since the last scan are half of those it holds. That change was not timed by itself.

## Admissions

Admissions were at first still flooded, because the flood is what lets joiners see each other. A poll already reaches every host, so a joiner's answer counts as a reported admission, and a host that has seen two requests within 0.4 s postpones its own. The comparison disables only that one condition:

| Operation | Every host floods | With postponement |
|---|---|---|
| 300 hosts join at once | 275 kB per host, 0.27 s | 122 kB per host, 0.69 s |
| 400 hosts are cut off for 20 s, then re-admitted | 221 kB per host, 0.63 s | 58 kB per host, 0.66 s |

The slowest joiner of a crowd waits 0.4 s longer, for less than half the traffic. A single joiner is not affected.

### Under CPU overload

Postponement works only if floods arrive in time. After a cold start on real machines left hosts joining for minutes, three designs were run as real daemons: three founders, with all other hosts joining at once, pinned to cores that other jobs also used. Each cell is the time until all hosts serve.

| Design | 150 daemons on 2 cores | 600 daemons on 12 cores, one run |
|---|---|---|
| Flood, postponed after two seen requests (`c8aa01b`) | 9.5, 11.2, 10.5, 12.2, 15.7, 11.0 s | 34.6 s, 505 CPU-s |
| Also wait for the poll if the neighbors are joiners | 15.2, 18.8, 22.3 s | 119 hosts left after 31 s, 506 CPU-s |
| Also relay the first request through one voter (kept) | 16.2, 20.5, 25.3 s | 28.3 s, 388 CPU-s |

The small runs alternated with the first design. The last two rows also include the changes to rounds in [rounds.md](rounds.md), which were not timed separately.

The wrong guess was that the poll could admit everybody cheaply. Under overload a round takes many seconds, while quorum writes complete one by one. The kept design is slower at 150 daemons, where a flood is cheap, and was chosen on the single larger run and because the cost of flooding grows with the square of the fleet. That is weak evidence, and the failure on real machines was not reproduced: that run also had a dial storm in the overlay, and daemons of an earlier cluster.

## Retries

A domain without a quorum backs off to one attempt in 20 s. Restarting on a local `Connected` event would not end that wait: after a healing, the new links usually belong to other hosts. A cap of a few seconds would have every blocked writer flood the fleet for the whole split. So a repeated flood is marked stalled, and any host that has seen one floods `resume` when it gets a link. `TestDomainWithoutQuorumBacksOffAndResumesAfterHealing` checks both sides.
