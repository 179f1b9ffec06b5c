# N445: a burst of first starts in many pools is refused on saturated hosts

**Open.** No address is duplicated or lost, and the requests can be retried.

**Found by.** The testbed's `pools-burst`, at 67 daemons per core. It fills 32 empty pools to 80% in 20 s, at 13 times the fleet's peak rate per host.

| Daemons | Starts in the burst | Refused | Proven needless |
|---|---|---|---|
| 400, first version | 39,700 | 8,821 | 1,092 |
| 200, with probes only to a pool's owners, and slower reports of small changes | 19,900 | 1,321 | 200 |

The same fill in 100 s had no refusal among 400 daemons.

**Cause.** A host has nothing of a pool before its first start, so that start needs up to two dials, reports, totals and a grant, and another grant for its reserve. The pools' matchmakers saturate: five hosts had a quarter of the refusals, and the one that we examined was a matchmaker whose event loop ran late throughout the burst. A profile in the simulator showed no single expensive function.

**Next steps.** Send all pools' reports to one peer in one frame. Let a first order carry the first report, and size it from the pool's totals. Let a host fetch the pools that it expects to use before their first start.

**Test.** `TestFirstStartsInManyPoolsOnSaturatedHostsAreServed` is an expected failure. The same starts without pools are all served.
