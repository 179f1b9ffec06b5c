# A move without a dial

## Problem

A move inside a site took 18 to 20 ms among thousands of daemons. Its limit is one round trip and two syncs, or 3.8 ms, and the target twice that. [The steps](cost-of-a-move.md#the-steps-of-a-move) showed why: two hosts of a large site almost never have a link, and a dial costs two round trips and two handshakes. An export dialed three times in a row.

## Options

Only the last was built. The others are calculated, for a round trip of 2.4 ms and system calls of 0.7 ms. A move has three of those, since [a promise needs two](sync-of-a-promise.md). The figures omit all processor time, which is about 2.5 ms on the test machine.

| Option | Round trips | Floor | Other costs in a site of 5,000 |
|---|---|---|---|
| Dial | 3 | 9.3 ms | Two handshakes |
| Through the matchmakers of both hosts | 3 between roots, 5 between leaves | 9.3 to 14 ms | A slow matchmaker delays the claims of 64 hosts. |
| One relay that both hosts have a link to | 2 | 6.9 ms | Any two hosts must share a relay. With the lines of a projective plane, that takes 8 more links and 4 more heartbeats a second per host, and 700 links per relay. Fleets without static addresses would pay that too. |
| The owner dials all relays when it releases a pinned address | 2 | 6.9 ms | One more link per host, and at least 10 handshakes per release, because a relay accepts 512 links |
| The owner passes the address on at its release, to a host that follows from the address | 2 | 6.9 ms | The container could no longer restart on its host during a split. |
| A sealed message on a new TCP connection, without TLS | 2 | 6.9 ms | TCP Fast Open would save another round trip, but its server side needs a global kernel setting. |
| **A sealed UDP datagram, with the dial as its fallback** | 1 | 4.5 ms | No link, heartbeat or relay. A further UDP port, because VXLAN has 6790, and no forward secrecy for these messages. |

No design with two round trips leaves room for the processor time. [The links' page](../docs/internals/links.md#datagrams) has the rules. No safety rule changed: the protocols already tolerate lost, repeated and reordered messages, and a datagram is accepted only where a link would have had nothing to deliver or refuse first.

## Gains

Simulated medians, with round trips of 3 ms, also between the sites, and syncs of 2 ms:

| Change | Move | Before | After |
|---|---|---|---|
| Datagrams, and no sync of the claim | Inside a site | 13.5 ms | 7.1 ms |
| The same | Between sites | 32.6 ms | 15.5 ms |
| A relay counts a request's acknowledgements for 500 ms instead of 10 | Between sites, while two thirds of the voters need 30 ms to sync | 53.3 ms | 43.5 ms |

The claim's own sync had overlapped the dial, and would now precede the datagram. From cluster version 6 the grant carries the pin, so that sync is gone. By itself that gains nothing; with datagrams it saves two system calls, by calculation.

Real daemons: 100 on 3 cores, in sites of 80 and 20, with 225 moves inside the larger one and 75 out of it, 40 ms apart. The testbed's proxy was set to 1 ms one way inside a site and 5 ms between them. Its timers run late, so the trace shows 1.8 to 2.1 ms, and the round trip is about 3.9 ms. The disk was shared with other work. The runs alternated, and each passed the checker.

| Median; p99, ms | fdatasync | Inside a site | Between sites |
|---|---|---|---|
| 6a547762 | 0.59; 1.8 | 15.9; 40 | 56; 106 |
| | 0.95; 4.7 | 22.6; 103 | 75; 174 |
| | 0.68; 2.2 | 17.6; 57 | 62; 143 |
| | 0.67; 2.2 | 17.9; 71 | 62; 151 |
| With datagrams, 72c02537 or shortly before | 0.68; 2.3 | 8.6; 150 | 34; 276 |
| | 0.65; 1.6 | 8.4; 84 | 32; 134 |
| | 1.01; 4.9 | 12.4; 132 | 48; 247 |
| | 0.88; 4.6 | 11.8; 172 | 49; 321 |
| 6a547762, a later series | 0.60; 2.9 | 15.9; 42 | 58; 89 |
| | 0.60; 2.4 | 16.5; 36 | 57; 102 |
| | 0.62; 3.5 | 16.4; 58 | 60; 119 |
| d4f9256c, which also has faster waves | 0.68; 3.1 | 9.7; 36 | 37; 97 |
| | 0.66; 2.4 | 8.9; 46 | 35; 111 |
| | 0.62; 2.3 | 8.0; 31 | 33; 79 |

So a move takes 1.6 to 2.1 times its limit in these runs, and took 3.1 to 3.9 times. With the nominal round trip of 2 ms, the later series would be at 2.5 to 2.9. **In the first series, the p99 is worse in three of the four pairs.** In the run that we read, the slow moves came in the same 200 ms of each second, as waves then did. We did not trace them further, and the later series does not have them. These pairs differ in much else, so the next table has one commit with and without datagrams, and its data on a tmpfs. There, the tail is better too.

| 72c02537, two runs each | Without | With |
|---|---|---|
| Inside a site: median; p99, ms | 12.7, 12.6; 38, 35 | 6.1, 5.4; 13, 9 |
| Between sites | 51, 52; 85, 131 | 24, 24; 86, 42 |
| Dials that reached their handshake | 404, 412 | 158, 174 |
| Frames per host and second | 22.7, 22.9 | 20.6, 20.2 |
| CPU per daemon, % of a core | 0.76, 0.75 | 0.73, 0.63 |

The proxy accepts a connection at once, so between sites a dial there beats the acknowledgement. On a real network it follows 10 ms later. The same addresses move, so the CIDRs per host do not change.

## Under faults

The preset `faults` on 3 cores, on d4f9256c, sent 1,110 datagrams and had no duplicate, loss or leak. It had no moves. It failed `refusal`, with 133 needless refusals and 177 slow ones, of up to 3 s; the example of the former names a late event loop. Commit 4c475138 failed it too on the same trace, with 368 needless ones, so the cores were probably saturated. The simulator's schedules lose none, 30% or all of the datagrams, and half of them replay datagrams. 2,000 passed, from seed 832000000.

## Costs

- With the UDP port closed, a host's first dial to each site is 10 ms later, and each such message costs one lost packet.
- A container can no longer publish UDP port 6791.
- Each message takes two packets, where an open link would take one. A pair that exchanges only such messages never opens a link.

## Details that mattered

- **Each message is delivered once.** A repeated acknowledgement of a voter ends the wait for a spare voter, and a repeated request makes a relay write to all voters again.
- **Only a new dial is postponed.** A repeated claim takes the reverse path, expires it, and then dials. Had both copies waited for 10 ms, both would have dialed.
- **A joiner sends none.** The reply to a host that is in no member table needs that host's link.

## What the changed timing exposed

| Test | Cause | Action |
|---|---|---|
| `TestCommandsWaitForASlowHost` | [N627](bugs/n627-leave-of-a-slow-non-voter.md) | Fixed |
| `TestRecoveryFinishesWhileEveryReadingListsADestroyedMachine` | A closure gave two hosts new identities, and they were destroyed within a second, before the fence hook had verified those. Such hosts need `reclaim`, as documented. | For a time the test's operator reclaimed those hosts. That weakened the test, so it was undone; with the later timing of other changes, the seed has no such host. |
| `TestIdleRingShrinksAndComesToRest` | [K29](bugs/k29-pinned-seeds.md). One seed ended with 25 ranges, against a limit of 24. On 36 seeds the means were 15.0 with datagrams and 14.7 without. | None here. An unrelated change of the exports hid it again, and 22129af9 then changed the returns. |

## What still stands in the way

Inside a site: the second sync of the grant, and about 2.5 ms of processor time in a dozen steps; see [the trace](sync-of-a-promise.md#trace). An export still has three round trips and five system calls in a row. An owner that wrote to the voters itself would save one round trip, and send 13 datagrams instead of one. That was not built.
