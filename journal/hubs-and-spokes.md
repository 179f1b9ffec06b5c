# Many small sites on thin links

## Problem

On 4c224661, each site dialed two links to each of eight others, and matchmakers linked every pair of sites. With 100 sites, a one-host site had 133 links. Thirty such sites at 512 kbit/s had not recovered 240 s after a 10 s cut. Depots that reach only the data centres did not work at all: a full seed redirected them to each other, and a unicast between two of them was lost.

## Which sites are hubs

| Option | Result |
|---|---|
| A setting | Rejected. Its default would be wrong for every depot. |
| Measured reachability | Rejected without building it. Hosts would disagree during every fault, and matchmakers and borrowed voters need the same answer. |
| Over 16 hosts | Fails for a data centre of 3 hosts with depots of 1, and makes a depot of 17 a hub among data centres of 5,000. |
| **The 8 largest sites, unless the largest has 3 times their members (32 times, above 16)** | Chosen. It costs one pass over the domains. |

A third ratio, 8 for up to 32 members, came later. In `depots` with 280 real daemons, joins took a depot to 17 members, which made it a hub: its hosts had up to 35 links, and 58 in a simulation of 700. With the ratio that simulation had 22. Of those, up to 6 were standing links beside a later gossip link to the same peer, which now close.

A depot that the rule takes for a hub still gets gossip, because uplinks try the next hub. But unicasts between it and other depots fail, and it causes rounds for good. The manual states the size limit, and the campaign connects its depots once one of them is a hub.

## One uplink or two

Two uplinks make a depot a path between hubs, and carry each flood twice in and once out. A lazy second link would still carry summaries and pulls. With one, a failed peer costs a depot its gossip for 2 to 8 s, while its standing links keep working. Sites over 16 hosts get two. This was reasoned, not measured.

Only the spoke needs to dial, but then no host notices a dead one-host site. So both ends walk backward from the same position, which makes them select each other.

## Results

`small-sites`, 109 real daemons on 6 cores, one run, with the matchmaker hierarchy:

| Measure | 4c224661 | Now | Target |
|---|---|---|---|
| One ring after all links were cut for 10 s | Not after 240 s (30 sites) | 2.2 s | 30 s |
| Load of a depot's link, cut and heal included: median; maximum | 100% | 0.9%; 3.1% | 5% |
| Links of a depot's host | 133 | 3 | 16 |

Behind the kernel's token bucket, which drops packets, 30 sites receive 39 kbit/s in the 10 s after the heal, and 1 kbit/s from 20 s on.

`depots` with 560 real daemons on 10 shared cores, one run with 11 depots, had no violation and no refusal; 1.2% of the starts starved. The depots' links carried at most 1.6% of their rate. At the end, their hosts had 7 links on average, and at most 16. Direct links can raise that for 15 s after a round or an export, because every member of a depot is a voter.

Each change's own gain, **simulated** with the whole protocol, for 9 hosts in 3 hubs and 100 depots after the same cut. The depots are suspended and readmitted. The simulated link queues without a limit, which is worse than TCP.

| Added to the previous row | Sent until the fleet is idle | One ring |
|---|---|---|
| Uplinks and relays | Not idle after 120 s | Within 30 s |
| Borrowed voters from the hubs, and a reconnected host forgets its failed dials | 81 MB | Within 30 s |
| A failed dial to a borrowed voter is reported only from its site or the borrower's: 476 reports instead of 44,870 | 79 MB | 25.3 s |
| Split reports name only the sender's epochs | 19 MB | 7.8 s |

**Wrong guess.** We expected the 44,870 reports to be the load. Nearly all were sent into the cut. The load was 600 flooded split reports, each with the numbers of all 103 epochs: 61 MB.

## Redirects

A waiting host has no member tables, so it cannot know the hubs. Always redirecting within the two sites would let a seed exceed its 7 links in every fleet. Instead a dialer reports a redirect that timed out. That alone left 3 of 405 hosts outside: the data centre's other hosts had been redirected below depots, or only its last two took links beyond the limit. So a seed keeps 2 links for its own site, and takes up to 32 before it passes such dialers on.

## What failed

- Two sites that each grow during a split both take the other for a spoke. Downlinks did not use the seeds at first, so those sites never reconnected.
- A standing link between two depots failed forever, and each failure started a round. The overlay no longer dials one.
- Only a redirect to a silent machine counted as failed at first. The testbed's proxy accepts every connection, so `small-sites` took 31 s and 49 s to found. A firewall that rejects connections would have done the same.
- The simulated link kept sending frames for closed sockets, so an overload never ended. Campaign seed 8086 found that.

## Not done

- Split reports and messages for other kinds still cost more with each site, and an outage of all depots floods six reports for each.
- A unicast between two spokes fails while the relay cannot reach the target, even if the sender could.
- Donors and voters in a hub dial a depot's hosts directly, at about 5 kB a handshake. Sending those messages through the uplink would avoid that.
