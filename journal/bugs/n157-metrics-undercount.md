# N157: three metrics undercounted

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** `owned_cidrs` summed to 10 for 93 routes, `refused_peers` was 1 for three hosts with another key, and `allocations_late_total` omitted a request that waited 0.5 s for a paused daemon.

**Cause.** The first ignored reservations and IPv6. The second kept only the last inbound refusal. The third measures from the reading of a request.

**Fix.** `owned_cidrs` counts the list that `routes` prints. Refusals are kept for each remote address, up to 64.

**Still open.** A Unix stream socket records no arrival time, so a request that arrived at the start of a pause equals one that arrived at its end. The server's estimate for deadlines is the earliest possible arrival, up to 50 ms too early on a healthy host, so it would count timely requests as late. An attempt with `SO_TIMESTAMPNS` failed: Linux returned a timestamp on a `SOCK_SEQPACKET` socket, which HTTP clients do not use, and none on a stream socket. An exact count needs a timestamp from each client, which is a change of the API.

**Test.** `TestOwnedCIDRCountIncludesTheRoutesAroundAReservation` and `TestEachRecentlyRefusedHostIsListedOnce`. `TestAllocationThatWaitedForAPausedDaemonCountsAsLate` is the expected failure.

**Cost.** None.

## The client's send time

The CNI plugins and `ringlet` now send their `CLOCK_MONOTONIC` in the header `Ringlet-Send-Time`, and the metrics begin there. The expected failure asserts the correct count; its raw request now carries the header. Docker's requests, and those of other API clients without it, are still measured from the read. The header does not set deadlines, because a client in another time namespace would have every request refused. It costs one `clock_gettime` on each side.

**Expected failure.** `TestAllocationWithoutASendTimeThatWaitedForAPausedDaemonCountsAsLate` shows what remains.
