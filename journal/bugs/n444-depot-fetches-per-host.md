# N444: every new host of a depot fetches the state over the depot's link

**Found by.** `simulate-space -preset depots -hosts 600`, whose founding did not end within its minute.

**Symptom.** Hosts that start together in one depot take long to serve. With 616 simulated hosts, the data centres served within 12 s of `init`, and the last host of a 15-host depot at 512 kbit/s after about 60 s. At 16,000 hosts, the member tables alone take tens of seconds for each host, which exceeds the timeout of a query. No address is lost or duplicated.

**Cause.** A host in no member table knows no other host of its site, unless a full seed happens to redirect it to one. So each links to three seeds and to a hub, and fetches the same member tables and ring. The transfers share the link, and those that time out start again.

**Fix.** Every seed redirects a new host of a spoke to one host, the hub's end of the spoke's uplink. That host accepts the first, and redirects the others to it; they then dial no hub. A query for epochs between sites gets 3 ms per member more, and a host without a genesis waits that long, plus 5 s, before it asks another peer. With 16,000 members and 20,000 ranges, 16 simulated joiners at 512 kbit/s have the state after about 24 s, and the link has carried 1.2 MB.

| Option | Result |
|---|---|
| A seed redirects to any accepted host of the joiner's site | Not built. Each seed would still serve one host, and a fleet has nine. |
| Redirect to the first member in the site's table | Not built. A new depot has no table, and that member may be cut off from the hubs. |
| Redirect in the answer to the query for epochs | Not built. The joiner would keep its links to the hubs, and pull the ring over them. |
| **Redirect in the hello, to a host with a live link** | Chosen, from 256 members. Below that, the tables are smaller than the extra handshakes. |

**What failed.** The first version sent 2.8 MB. A joiner that had the genesis but no ring was accepted by the seeds again, and a joiner whose second and third paths timed out behind the transfer gave up the redirects although it had a neighbor. A fixed timeout of 2 minutes, without a second query, failed the campaign: a joiner of a small fleet waited for a peer that ignored queries.

At a founding, the downlink dials up to three hosts of the depot, and each fetched the state; the hub now answers one and closes the others.

**What remains.** A timeout from the last received byte was not built; it needs progress reports from the transport. If the uplink's host is dead but still active, the joiners wait about 10 s and then fetch the state separately.

**Tests.** `TestJoinersOfADepotFetchTheStateOverItsLinkOnce`, and those of `spokeseeds_test.go`.

**Expected failure.** `TestJoinersOfADepotGetTheStateWithoutTheHostOfTheirUplink` shows what remains.
