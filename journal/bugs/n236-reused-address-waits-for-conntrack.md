# N236: starts on a nearly full host waited for a conntrack dump

**Status.** Fixed, except for a reuse within one dump of the address's scan. The last section has the second fix.

**Found by.** A model that acted as a tester of the fixes, and `benchmark-local --suites gate`.

**Symptom.** With 20 free addresses, 2 replacements a second and 100,000 flows, the median ADD took 200 ms instead of 6 ms. In the gate suite, 96.6% of the starts were late.

**Cause.** Since the fix of [N206](n206-network-reload.md), a request waited for a dump of the table if another ID had held its address in the last 10 to 20 s. The kernel visits every bucket, even of an empty table.

**Fix.** An empty table is not dumped. While the addresses whose reuse delay has ended are no more than those with flows to delete, the batch runs after 2 to 4 s, ahead of reuse. In single runs on a busy machine, the median ADD took 13 ms, and 0.2% of the suite's starts were late. The suite's table is empty, so its result says nothing about a host with flows.

**Test.** `TestEmptyFlowTableIsNotDumped` and `TestFlowsEndEarlyOnlyOnANearlyFullHost`.

**Cost.** A nearly full host that releases addresses dumps the table every 2 s. A network reload there can lose its connections if its ADD comes more than 2 s after its DEL.

**What remains.** If the table is not empty, a request still waits for a dump, at most 1 s, when its address is reused before the batch: within about 5 s on a nearly full host, or about 20 s for a static address or a small pool on a host with space. The latency metrics omit that wait. `TestImmediateReuseDoesNotWaitForAConntrackDump` is the expected failure, with a simulated dump.

**Alternatives.** Neither was tried. Deleting at the release would bring back N206, and answering before the deletion would bring back [N119](n119-udp-flow.md) for the duration of a dump.

**Why the wait stays.** Until the request arrives, the daemon cannot tell a reload, whose flows must stay, from a reuse, whose flows must end before the reply. The kernel indexes flows only by their whole tuple, so finding those of one address visits the whole table between the request and the reply. Only a copy of the table in the daemon, fed by an event for every connection of the host, would avoid that. It was not tried.

**Failed attempt.** With the kernel's dump filter, the two passes for one IPv4 address took 118 to 138 ms over 100,000 flows on a busy machine, instead of 290 to 300 ms. That is still far above 10 ms, and it grows with each address and family, so it was not kept.

## Listing in advance

The argument above missed that finding the flows and deleting them are two steps, and that only the second must know who gets the address. The daemon now lists them when the address passes the gate, and the request deletes that list by tuple and ID. The release of a static address also starts its scan at once, instead of within a second. [busy-host.md](../busy-host.md) has the design and the figures.

**Tests.** `TestReuseWaitsOnlyForTheRestOfTheDumpThatFollowsTheScan`, `TestListedFlowsStayWhenTheirOwnerGetsTheAddressAgain`, `TestDumpThatOutlastsAReuseSparesTheNextHoldersFlows` and `TestReleaseOfAStaticAddressRequestsAnUrgentScan`.

**What remains.** A request that arrives before the listing has ended waits for it. `TestImmediateReuseDoesNotWaitForAConntrackDump` stays the expected failure, and now runs the real worker against a simulated table.
