# N530: concurrent foundings at the limit of domains split the fleet

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** After 960 sites had joined and left, new sites joined in batches of 24. At the limit, the six permanent hosts ended with different rings, which a restart of all daemons did not repair.

**Cause.** `canFoundDomain` checked `replica.MaxDomainCount` against the founder's own replica, so concurrent founders can exceed it together. The same limit then refused the merge, in `Replica.StoreEpoch` and `epochFetcher.requireEpochs`. Replicas with different sets of 1,024 domains never agreed again. The domain of a site that has left is never removed, so it counted too.

**Fix.** No merge checks the limit. `Replica.CheckSiteLimit` restricts only a founding, and gives the refused host its reason. From cluster version 6 it counts the sites that have an unfenced member, so neither a retired site nor a second domain of a site counts. Below that version it counts every stored domain, closed ones too, as an older daemon's merge does.

The link's check also bounded the memory for the epochs that a peer has named. A peer that cannot deliver them loses its link, which bounds it too.

**Not chosen.** A margin below version 6 would refuse sites that the manual allows, and the older daemons' own foundings ignore it. Concurrent foundings can still cut those daemons off until they are upgraded.

**The other limits on replicated data,** by reading each check:

| Limit | Where it is checked | Can a union exceed it? |
|---|---|---|
| Rows and bytes of a member table | At a first admission. `Epoch.Validate` has no limit. | One Paxos instance decides each table. Concurrent admissions exceed it by at most the 2,048 writes of a voter, and the table still fits a frame. |
| Voters; takeovers, seals, withheld exports and unowned addresses of an epoch | When the epoch is computed | No: an epoch replaces its predecessor. |
| Blocks, addresses, reservations and pool ranges of the plan | At a change, and in `Plan.Validate` | No: a plan replaces its predecessor, also after a closure. |
| Closures | At `recover`. `Closures.Validate` has no limit. | Yes, and the merge accepts it. The generations last for 361. |
| Joiners | A list drops its oldest entries, and a flood is part of one list. | No |
| The ring's records | None; batches and pages bound each frame. | No limit |

**The work at that limit.** With the merge repaired, real daemons on two cores still failed the tester's case, in which six hosts vote in all 1,000 domains. Two costs were quadratic in the domains:

| Cause | Symptom | Fix |
|---|---|---|
| After each new domain, a voter searched all domains for its neighbors, once for each domain in which it votes. | 35% of a voter's time; joins took over 25 s from 960 domains on. | It searches only that site's domains. |
| Each message of a round named the epochs of all domains in which its sender votes. | A restart of the six hosts caused a round in every domain, and their rings still differed after 30 s. | It names only its own domain and the sender's site. The simulator's check of causality had never required more. |

The tester's script waits for a site to be refused, which retired sites no longer cause at version 6. A copy founds the cluster at version 5, passes 1,024 domains, raises the version and adds 48 sites. It passed in the last of five runs, the only one on the final code. Its restart of the six hosts still saturated two cores, and five of six static requests in the next 14 s were refused: that is [N696](n696-rounds-of-retired-sites.md).

**Tests.** `replica/domainlimit_test.go` merges from both sides at versions 5 and 6. `TestSiteBeyondTheLimitGetsNoDomainAndAnExplanation` covers the founder, and `pullstate_test.go` the link.

**Cost.** A retired site's empty domain stays in every replica and in each link's summary, now without a bound.

**Open below version 6.** A retired site still counts there. `TestRetiredSiteStopsCountingFromVersion6` has the expected failure.
