# How quorum writes reach the voters

## Problem

An admission or an export must reach 11 of 21 voters. The first version flooded both through the site, because a flood works over any path and needs no new connection. But it costs a frame on every link. A profile of an import and a count for the fragmentation benchmark (37,000 single exports) showed that exports were the limit on scale.

All figures are simulated: `go test ./internal/membership -run x -bench Fleet -benchtime 3x`, 1,800 hosts in sites of 900, 600 and 300, seeds 1 to 3. Runs are deterministic, so their order does not matter. Traffic is the mean for the whole fleet until 5 s after the operation, gossip of the result included. Latency is the worst of the three seeds. The simulator charges no CPU time, so it flatters floods and handshakes.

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

Admissions are still flooded, because the flood is what lets joiners see each other. A poll already reaches every host, so a joiner's answer counts as a reported admission, and a host that has seen two requests within 0.4 s postpones its own. The comparison disables only that one condition:

| Operation | Every host floods | With postponement |
|---|---|---|
| 300 hosts join at once | 275 kB per host, 0.27 s | 122 kB per host, 0.69 s |
| 400 hosts are cut off for 20 s, then re-admitted | 221 kB per host, 0.63 s | 58 kB per host, 0.66 s |

The slowest joiner of a crowd waits 0.4 s longer, for less than half the traffic. A single joiner is not affected.

## Retries

A domain without a quorum backs off to one attempt in 20 s. Restarting on a local `Connected` event would not end that wait: after a healing, the new links usually belong to other hosts. A cap of a few seconds would have every blocked writer flood the fleet for the whole split. So a repeated flood is marked stalled, and any host that has seen one floods `resume` when it gets a link. `TestDomainWithoutQuorumBacksOffAndResumesAfterHealing` checks both sides.
