# Named pools

## Problem

Firewalls and partners admit traffic by source range, so users need a range per team, environment or site. The only way was a static address per container: 100 of them added 102 routes, and were refused in a split. Docker's subnet filter fetched nothing in advance, and served 8 starts after an isolation where the default pool served 1,846 (simulated). Other allocators keep their pools in a central store. [The manual](../docs/internals/pools.md) has the design that replaces both.

## Exclusivity

`model/plan/pools.pml` was written first. It has 303,860 states, with a cut-off owner, a takeover, the loss of the deciding domain and a delayed second step. Each of its five rules has a counterexample when it is removed. It does not model restored disks.

| Decision | Alternative | Why not |
|---|---|---|
| `pool add` activates a range although other containers still have addresses in it, and names them. | Stay pending until they have ended | A /20 of a block that is 70% full has about 2,900 such containers, some of which run for months. The pool would be unusable until the last had restarted. The operator opens the firewall only after reading the list. |
| `pool remove` waits for the pool's last allocation. | Name them, as `pool add` does | The firewall must stay open for those containers, so it would admit any container that got a neighboring address. |
| A removed pool's addresses go to any request. | End in a reservation | Users expect the space back, and `reserve` before the last step gives the other behaviour. |
| A pool is identified by its name. | A number that is never reused | A plan that is lost with its domain could reuse the number. A name needs no such rule, because a removed pool has no allocation. |
| A transition has a random stamp. | The plan's revision | A change does not know its revision before it is decided. |
| An allocation logs its pool. | Derive it from the address | A retry of a container from before `pool add` would be refused, or any retry could bypass a pool. |
| A pool lies in an existing block. | Add the block in the same revision | `block add` has guards of its own. Two commands do the same. |

Static reservations did not become pools, and the subnet filter stays. A Docker network on one of several blocks shares that block with ordinary requests, which no exclusive pool can express.

## Free space

The market of `protocol/refill` runs once per pool, behind a network that wraps its messages. So matchmaking has no second implementation.

**Matchmakers.** Sharing all of a site's matchmakers needs no new link. But their sums go from each to each: by arithmetic, 32 pools with 75 matchmakers and one update in 4 s cost 8 frames per host and second among 1,800 hosts, more than the whole budget of 6. That design was not built. Three matchmakers per pool and site cost a dial at a host's first start instead.

**Completeness.** A matchmaker floods only if a donor may be missing, which the default pool detects by counting hosts. Few hosts report a named pool, so a full one would have flooded the fleet every 400 ms. Its reports count addresses instead, and the ring says how many there should be.

**Shares.** The default balancer works on means per host, and ignores shares under 4 addresses, so it cannot serve a site in which no host reports. The first version on sums had two faults:

| Fault | Found by | Fix |
|---|---|---|
| With 19 sites, a pool that began in two depots stayed there. The totals omit the spokes, so every target was 0. | A test with spokes | Hubs scale their totals to the pool's size, and collect the surplus of spokes. |
| Two sites exchanged the addresses of an 8-address pool again and again. A change by one address is reported late, so a matchmaker ordered three times on the same counts. | The campaign | No second order until the site's counts have changed. A tiny pool in 2 or 3 sites then settles within 15 exports in each of 40 seeds; without the rule, one seed needed 20. |

The second fix was later replaced: a matchmaker now reports each grant of its balancer at once, which gave the same moves in all 40 seeds with less code.

**Stock.** A site's matchmakers collect the addresses of the hosts that do not use the pool. One rule thereby shortens a first start to one round trip, ends the market of a CIDR's earlier owner, and returns the reserves of former users. A count of unused addresses in each report was the alternative. It needed a new field, whereas a host that retains nothing already shows that it is no user. A host with allocations keeps its free addresses, because collecting them one by one would cut the ring. [N445](bugs/n445-first-starts-in-many-pools.md) has the gains, and the flow control between hosts.

Delaying the site sums by 300 ms made tiny pools move up to 17 addresses of 16, so a pool's balancer runs every 750 ms. That made `pool add` reach its timeout of 10 s, because a first export takes only a sixteenth of the donor's space. Running again after 250 ms, if the last grant had at least 8 addresses, took it from 8.2 to 5.2 s (simulated, 100 hosts, a /21).

**Not built:** a setting that fetches a pool before a host's first start.

## Measurements

All are of real daemons, three runs each, on a virtual machine that other work shared. *Preset* is `ringlet-testbed bench pools --hosts 200` with seeds 1 to 3 on 3 cores, at commit `a5c047d4`. *Latency* is `go test -tags latency ./test/cluster -run Latency -v -count 3` on 2 cores, with logs in memory.

| Measure | Target | Method | Result |
|---|---|---|---|
| An allocation from a pool | ≤ 1.05 | Latency: one daemon with 33 pools, 18,000 requests in random order; ratio of the medians | 1.043, 1.049, 1.045 against a request whose body names no pool. **Missed** against one without a body: 1.078, 1.083, 1.087, which is 27 to 30 µs. |
| Starved, apart from first starts | ≤ 0.5% | Preset | 0 of 2,474; 1 of 2,558; 1 of 2,457 |
| A first start, p99 | ≤ 10 ms plus two round trips | Latency: 25 hosts of one site, about 705 first starts in 32 pools | 5.0, 5.0, 5.5 ms |
| | | Preset: about 136 first starts, at 67 daemons per core and including those that needed another site | **Missed** twice: 19.6, 18.7, 8.2 ms |
| A stable address's move, p99 | The same | Latency: 5 hosts, 500 claims directly after the release | 7.5, 3.3, 3.8 ms |
| | | The same, 20 ms after the release | 2.6, 2.7, 3.1 ms |
| A host that uses no pool | ≤ 1.05, apart from ring records | Preset: the median of 66 such hosts | It sends no pool message and has 8 links, in each run. 9, 10 and 7 of them are matchmakers or owners, and do send some. |
| | | Its totals, records included | 6.9, 7.1 and 7.7 frames a second; 28.8, 28.8 and 28.9 MB, with about 4,100 ranges. The control, the same trace without pools, was starved by other work, so **the ratios are not measured**. The first version had 1.12 and 1.07. |
| | | A repeat on 66db886c with that control, three seeds, five cores for each run | **Missed, with the records included:** frames 1.21, 1.08 and 1.12; bytes 1.95, 1.59 and 1.63; memory 1.07 in each. The rings had about 4,100 and 290 ranges; we did not separate their share. |

While 1,800 other daemons saturated the machine, the latency tests' p99 was 27 to 84 ms. A loop of allocations and releases in a pool with about 40 free addresses per host took 1.38 times as long as one in a default pool with 1,300, which is no comparison of like with like, but is what a small pool costs.

### The first version

The preset `pools` has 32 pools of 256 to 4,096 addresses, each 80% full, with at least 4 free addresses per host that uses it. It ran once for each row, with 400 real daemons on 6 cores. Other work shared the machine, and the runs are of different commits of one hour.

| Measure | Target | Result |
|---|---|---|
| An allocation from a pool, at the socket of a daemon with 32 pools and its log in memory; ratio of the medians of 6,000 alternating pairs, three times | ≤ 1.05 | 1.016, 1.024, 1.035 (about 205 µs) |
| Starved, apart from a host's first start in a pool | ≤ 0.5% | 0 of 4,895; 1 of 4,895 through a split of the sites, without a refusal |
| A host's first start in a pool, p50 and p99 of 271 | p99 ≤ 10 ms plus two round trips | **Missed:** 3.3 and 29 ms; 3.6 and 173 ms through the split. These include the starts that needed another site. |
| The median host that uses no pool, against the same starts without pools: frames sent; resident memory | ≤ 1.05, apart from ring records | 1.12; 1.07. Both include the records of about 6,800 ranges, which were not separated. Its links were 8 in both. |
| Frames per host and second, mean of all hosts | | 16.9 with pools, 9.1 without |

About a tenth of the hosts that use no pool are matchmakers of some, and do pay for them. So does an earlier owner of a pool's CIDR, until its addresses are taken. In the split, the fleet made about 32,000 dials; we infer that many were redials between the pools' matchmakers.

The first version filled the pools in 20 s and collapsed, which is now the preset `pools-burst` and the bug [N445](bugs/n445-first-starts-in-many-pools.md). Two changes followed from that run. The fill changed too, so their gains are not separate:

| Change | Before | After |
|---|---|---|
| A search probes only the pool's owners. A host had probed all its neighbors while it dialed its matchmakers. | 89,034 probes in the fill of 20 s | 4,385 in that fill with half as many hosts |
| Small changes of a pool's counts wait four times as long. | 193,000 reports and totals in the measured minute | 67,000 |

In the allocator alone, a cycle of an allocation and its release takes 2.7 to 2.8 µs without a pool, also beside 32 pools, and 2.7 to 4.1 µs in a pool, whose name is one more log entry (`BenchmarkPoolCycle`).

## Kubernetes

The plugin checks a pod's choice against a map in its own configuration, as it does for static addresses. That map survives a reboot, and costs a start no further file. A mounted ConfigMap would have taken up to a minute to arrive, during which an annotated namespace's pods would have started outside their pool; so the agent watches it. A pod that is created within about a second of its namespace's annotation can still do so. Closing that needs a request to the API server in each start, or an admission webhook. [The request has since replaced the map.](kubernetes-pool-policy.md)
