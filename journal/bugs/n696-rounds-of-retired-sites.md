# N696: a voter's restart ran a round for every retired site at once (open)

**Found by.** A model that checked the fix of [N530](n530-domain-limit-splits-the-fleet.md) on real daemons.

**Symptom.** After 1,000 sites had joined and left, the six remaining hosts restarted one by one. They saturated two cores, and refused requests for each other's addresses.

**Cause.** A retired site keeps an empty domain, whose voters were those hosts. One failed dial requested a round in all domains of that voter, and its suspension did so again. The rounds timed out together, and were repeated. Each epoch also made every domain with a lost voter search all domains for a replacement, so the work was cubic.

**Failed attempt (0e3ef3fc).** Beyond the first 16 domains, an empty one waited 0.1 s for each domain before it, both to report a voter and to begin a round. A voter that had returned by then caused none. A request that had arrived, a follow-up, an admission, a takeover, the address plan and a recovery did not wait. An epoch that left a domain empty no longer made the other empty domains look for a reason.

**Its measurements.** Six daemons on two cores of a busy machine, with one saved set of 1,000 retired sites. Each host was down for 0 or 3 s, and then requested 7 to 25 addresses, about 1 s apart. Each run began with the state of the previous one, so the figures show only the trend.

| Build | Refusals after 0 s down | After 3 s down |
|---|---|---|
| Before | 1 and 25 | 30 |
| Only the reports and the replacements wait, 20 ms apart | 0 and 0 | 39, after the previous run's unfinished rounds |
| Retries wait too | Not run | Still saturated 90 s after the start |
| The same, without the cubic work | Not run | 3 |
| The same, 0.1 s apart | 0 | 0 |

Only making two lookups cheaper saved about a tenth of the processor time. Omitting the reports ended the rounds of a quick restart, but not those of a suspension. Retiring an empty domain would end them all, but needs a new safety rule for an admission that only its voters hold.

**Why it was undone.** With 1,000 domains, the last empty one replaced a lost voter after 100 s, and lost its quorum if a second voter was destroyed in that time. We had judged that harmless, because a host of that site then joins a new domain. But it also blocks `check`, `reserve`, `drain` and `leave` until `recover`: [N715](n715-pacing-ends-quorum-of-retired-sites.md). That is worse than refusals that a retry ends. The cheaper lookups and the removal of the cubic work were undone with it, because they had not been tested without the pacing.

**Not tried.** Exempting a domain with a fenced, retired or left voter from the pacing, or letting `reclaim` wait for those rounds. Both change the protocol, and need the simulator's campaign and new tests on real daemons.

**Tests.** `TestRetiredSitesReplaceALostVoterOneAfterAnother` is the expected failure. It allows 30 epochs in 0.1 s with 120 retired sites, and passed with the attempt. `TestNeitherALeaveNorAReturningSiteWaitsForTheRetiredSites` checks two exceptions that any pacing needs.
