# N696: a voter's restart ran a round for every retired site at once

**Found by.** A model that checked the fix of [N530](n530-domain-limit-splits-the-fleet.md) on real daemons.

**Symptom.** After 1,000 sites had joined and left, the six remaining hosts restarted one by one. They saturated two cores, and refused requests for each other's addresses.

**Cause.** A retired site keeps an empty domain, whose voters were those hosts. One failed dial requested a round in all domains of that voter, and its suspension did so again. The rounds timed out together, and were repeated. Each epoch also made every domain with a lost voter search all domains for a replacement, so the work was cubic.

**Fix.** Beyond the first 16 domains, an empty one waits 0.1 s for each domain before it, both to report a voter and to begin a round. A voter that has returned by then causes none. A request that has arrived, a follow-up, an admission, a takeover, the address plan and a recovery do not wait. An epoch that leaves a domain empty no longer makes the other empty domains look for a reason.

**Attempts.** Six daemons on two cores of a busy machine, with one saved set of 1,000 retired sites. Each host was down for 0 or 3 s, and then requested 7 to 25 addresses, about 1 s apart. Each run began with the state of the previous one, so the figures show only the trend.

| Build | Refusals after 0 s down | After 3 s down |
|---|---|---|
| Before | 1 and 25 | 30 |
| Only the reports and the replacements wait, 20 ms apart | 0 and 0 | 39, after the previous run's unfinished rounds |
| Retries wait too | Not run | Still saturated 90 s after the start |
| The same, without the cubic work | Not run | 3 |
| The same, 0.1 s apart | 0 | 0 |

Only making two lookups cheaper saved about a tenth of the processor time. Omitting the reports ended the rounds of a quick restart, but not those of a suspension. Retiring an empty domain would end them all, but needs a new safety rule for an admission that only its voters hold.

**Tests.** `TestRetiredSitesReplaceALostVoterOneAfterAnother` allows 30 epochs in 0.1 s with 120 retired sites, and had 142 without the fix. `TestNeitherALeaveNorAReturningSiteWaitsForTheRetiredSites` checks two exceptions.

**Cost.** With 1,000 domains, the last empty one replaces a lost voter after 100 s. If a second of its three voters is destroyed in that time, it loses its quorum, and a host of that site then joins a new domain. A voter's `leave` or `drain` still runs all its rounds at once, and waits as long for one that fails. Sites with members are not paced.
