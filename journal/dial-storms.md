# Dials after a failure

All figures are **simulated** unless they say otherwise.

## Handshakes after a heal

A dial across a cut costs one packet, so an isolated host sends up to 512 a second. At the heal, all that start within one round trip succeed. The host used to close the surplus links after their handshakes. The transport now reports an accepted connection before the handshake, and a walk allows one handshake at a time.

| Ten of 1,500 hosts are cut off for 15 s | Handshakes in the 5 s after the heal |
|---|---|
| Surplus links closed after the handshake | 333 |
| One handshake per walk | 150 |

Two variants failed. An exemption for a walk's first member opened five links between two sites instead of four. Removing the limit that slow handshakes put on a search took a host among paused peers to 32 sockets, so that limit stays.

A host that regains a link also forgets the dials that failed in its isolation. It used to hold every member that it had tried as unreachable for 15 s.

## Long round trips

Every dial ended after 1 s, so sites with a longer round trip never reconnected. A longer timeout for all dials would slow every search, because a search is limited by its 512 sockets. Instead the second dial to a silent endpoint, and every fourth after it, waits 2.5 s. `TCP_USER_TIMEOUT` also ends a connection attempt, so it is set only afterwards. Six real daemons had one ring 5.1 s after the heal at a round trip of 1.1 s, and 13.2 s after it at 2 s. Beyond 2.3 s, the handshake's three round trips exceed its 7 s.

## Terms that grew with the host count

| Term | Before | Now |
|---|---|---|
| Wait for the seeds | 10 ms per member, 200 s at 20,000 | At most 10 s |
| Sweep | Every member | About 2,048 dials |
| Hashing the site for each walk | At every epoch of any domain | Only if a changed row is within the walk's sorted arc, normally 1/256 of the site |
| Looking for the seeds among the members | All rows at every epoch | The last match is checked first |
| Interval of a search's maintenance | 25 ms, with a visit of every silent member | At least 10 µs for each, so its share of a core is bounded |

Two arbitrary hosts that are cut off together cannot find each other with fewer than about N dials. With a bounded sweep, that takes up to 30 s at 16,000 hosts (computed), instead of 8 s. Hosts that are cut off together usually share a switch, and so a prefix of their addresses. An isolated host therefore tries the most similar endpoints first: two neighbours among 3,000 hosts link after 1.0 s instead of 1.3 s, and that time does not depend on the size.

An isolated host still sorts all members once. With a replica of 16,000 members, a real daemon spent about 2.5 s of processor time on that, mostly in the search for a node's other identities.

## A mass failure

Of 600 hosts, 5% are destroyed and 5% pause for 12 s. The fleet then makes 467 handshakes until the paused hosts resume, and 751 in the next 5 s: two for each host. About 730 dials are direct ones, for messages. This was not measured before the changes.
