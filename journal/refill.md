# Refill, donors and wants

All figures are simulated unless marked: `go run ./tools/simulate-space -preset PRESET -hosts N -fill F -seed S`, for seeds 1, 2 and 3. A seed fixes a run, so the order of runs does not matter. Computation takes no virtual time. "Late" therefore means only that a start waited over 10 ms for a peer, and dials and grants stand in for processor cost. The burst is 25 of 225 hosts, 500 starts each in 1 s, unless stated.

## The problem

A host with 99 free addresses that gets 500 starts a second has 198 ms. A grant takes 1 to 4 ms, so no start needs to wait if the host notices early. What remains is cost: every grant is gossiped to every host, and every donor that is not an overlay neighbor costs a TLS handshake, at the moment when the machines are busiest.

The lower bound on grants follows from the donors. At 70% full the mean host has 175 free addresses, so a donor that keeps half gives 87, and 25 hosts that each lack 400 plus a watermark of 96 need about 140. The shipped policy takes 148 to 158.

## Hints count used addresses, not free ones

The ring already says what every host owns. With `free = owned - used`, a grant corrects everybody's estimate of the donor through ring gossip alone, a cold start needs no hint, and an export corrects both sites' totals. Hints travel between neighbors in batches every 4 s (in sites of 200 hosts or more). That costs 1.1 frames per host and second at 1,800 hosts through a burst. Flooding each hint was not built: the 622 hints of that run would have been about 40 frames per host and second.

The price is lag. At 1,800 hosts the totals were still 50% too high 5 s after a fast fill, and correct after 25 s. Two of the bugs below come from it.

## Donor choice (70% full)

| Policy | Grants | Dials | New ranges |
|---|---|---|---|
| Always the richest (commit 534febb) | 236, 234, 242 | 912, 615, 707 | 236, 233, 241 |
| Uniform among hosts with spare space | 285, 258, 262 | 436, 304, 349 | 263, 245, 253 |
| Weighted by the square of the expected grant | 238, 164, 164 | 419, 220, 256 | 230, 161, 159 |
| The same, overlay neighbors first (chosen) | 207, 177, 172 | 263, 136, 191 | 194, 155, 164 |

No start waited under any of them. Asking the richest host does not overload it with grants, as expected, because it is empty after four or five. It wastes handshakes instead: everybody walks down the same list.

## Reserve size

The guess was that a larger reserve protects the burst and costs ranges. The first half was wrong. A bursting host raises its own watermark within a few starts, whatever its reserve. Large reserves only make the donors' spare space smaller.

| Reserve (mean = the site's free addresses per host) | Grants, 70% full | Dials | Ranges per host after 36 h, 50% full, one run |
|---|---|---|---|
| mean/3, at most 96 | 187, 196, 167 | 154, 188, 151 | 3.8 |
| mean/3, at most 64 | 207, 177, 172 | 263, 136, 191 | 3.0 |
| mean/3, at most 16 (commit 830db65) | 162, 161, 132 | 56, 48, 41 | 3.2 |
| mean/6, at most 64 (chosen) | 173, 165, 156 | 68, 54, 58 | |

Ring size does not depend on it beyond the noise between samples (about ±0.6). A limit of 16 is cheapest, but it is also all that an idle host may have when it is cut off, or when 20 starts arrive in the same millisecond. A sixth of the mean gives 64 at 30% full and 29 at 70%, with nearly the same cost. With the likely donors paused, it cut dials from 554, 389, 788 to 176, 159, 223.

## Each later change by itself

| Change | Case | Before | After |
|---|---|---|---|
| Take reserves 50 ms before exhaustion, and never pause such a refill | 85% full, so 95% after the burst | 76, 68, 8 late; about 3,700 dials | 0 late; about 2,000 dials |
| Limit probes inside and outside the site separately | donors paused, 70% full | 0, 43, 0 late: one inter-site probe took the only slot | 0 late |
| No reserves and no hints once wants find only addresses in their reuse delay | `fill-100`, 113 hosts, seed 1 | 20,355 requests | 9,901 |
| Weight offers of the own site 64 times | the same | 118, 126, 118 frames per host and second | 76, 71, 72 |
| Double the offers taken up at once every 250 ms of waiting | the same | **0, 2, 7 needless refusals** | 0 in six seeds, for a third more frames |
| Prefer offers to hints after 120 ms or 6 failures | `fill-100`, 225 hosts, with the warm-up | **44, 46, 44 needless refusals** | 0 |
| After 500 ms, ask by hints and offers alike, for any address | `fill-100`, 28 hosts, 3 minutes, `-fsync 300ms` | **27, 26, 38 needless refusals** | **16, 8, 14** |
| The donor's site vetoes balancing | random fault schedules | two idle sites exchanged one range every 3 s forever, in 3 of 20,000 | 0 of 8,000 |
| Claims from other sites share a quorum write, and claimants pace their dials | `BenchmarkImportScatteredAddresses`, while each quorum write was a flood | 12,467 frames per host | 1,137 |

All three kinds of needless refusal needed a full block. In the first, a host asked one offer at a time and lost every race. In the second, it followed stale hints through its whole site while offers from other sites went unused. Neither showed with the 3 to 23 hosts of the unit tests. The third appeared on 28 real daemons, twice in 64 refusals, while other work stalled fsync for up to 720 ms. It is reduced, not removed: an export needs several fsyncs in a row, and every frame waits behind the log barrier. With fsyncs of 30, 100 and 150 ms there were none.

## What did not help

- **Not counting newly received space as available** (commit b09afbf). At 85% full, 5,066 of 5,922 requests were refused. The guess was that the bursting hosts looked rich to each other. Dials went from 3,876, 3,442, 3,141 to 4,100, 3,683, 3,457, so that was not the cause. The likely one is that donors are emptied faster than ring gossip reports it.
- **Giving three quarters instead of half.** At 70% full, grants fell from 158, 157, 148 to 136, 121, 118, but dials went from 55, 47, 123 to 88, 113, 97, and at 85% full one seed had 28 late starts.

## Wants

Every host without space could flood its own want, but 200 floods are 2.4 million frames. Relaying merged wants hop by hop was estimated at over 100 frames per host and second in a full block. Instead, the host that floods first also floods the offers that it gets, and the others stay silent. In `fill-100`, 235 wants replaced about 1,950.

## Full scale and real daemons

| Run | Result |
|---|---|
| Simulated, 1,800 hosts, 70% full, 200 × 500 in 1 s, reserves of mean/3 | 0 of 126,767 starts waited; 1,269 grants; the busiest donor made 5 |
| Simulated, one host of 113 allocates a /16, 64 callers | 1.1 s and 267 grants |
| 113 real daemons, 70% full, on a machine with a load average over 100 | 0 of 8,235 starts waited for a peer; the busiest donor made 5 grants |

A completely full block remains slow and expensive: 60% to 85% of starts wait over 10 ms, and each host sends 15 to 23 kB/s.

A burst that empties a whole site waits for exports. With 56 hosts, 80% full and the richest tenth killed (`herd-donors-killed`), 278, 432 and 508 of about 4,300 starts were late, by up to 444 ms, and none was refused. At 70% full none waited.

## Slow disks

With fsyncs of 0.3 to 0.8 s, 113 real daemons refused 1,461 starts needlessly in `convergence`. `simulate-space -fsync 500ms` showed none, because it slows the disks only after the warm-up, and nearly all the refusals were in the warm-up, at 27 times the fleet's start rate. These runs used a build with the measured phase moved to time 0, and `-preset fleet -fill 0.7 -duration 5s -hosts 60 -fsync 800ms`.

| Policy | Refusals, from seed 1 | kB per host and second |
|---|---|---|
| Before | 279, 0, 20, 593, 34, 0 | 4 to 28 |
| The watermark covers 4 times the grant latency above 350 ms | 0, 0, 0 | 7 to 8 |
| That, and 5 s of demand at any latency | 0, 15, 0 | 10 to 14 |
| That watermark, and an export stall timeout of 2.5 s | 0, 0, 0 | 6 to 9 |
| That watermark, later hedges, and refusal after 1.5 s | 0, 28, 0, 0, 0, 0 | 2 to 11 |
| The same with 8 times the latency (chosen) | 0, 0, 0, 0, 0, 0 | 3 to 4 |

No fsync was removed: a grant has only the donor's, which uniqueness needs. With fsyncs of 1 s, `BenchmarkFillOnSlowDisks` still refuses 1,604 of 68,808 starts, against 1,979 before.

Refusals that were due after 1.7 s took up to 2.15 s on an overloaded machine, so they are now due after 1.5 s. That leaves less time for a slow grant: `fill-100` on 28 hosts with `-fsync 300ms` had 0 and 2 needless refusals in two seeds, against none.

Two restarted hosts granted nothing for about 6 s although they had free addresses. Their peers' logs show that each was suspended around its downtime, while allocations took 0.7 s. A suspended host must not donate before it is admitted again, which takes several consecutive fsyncs. This explanation was not reproduced, and nothing was changed for it.

## Balancing and hint errors

Two tiny idle sites exchanged one range repeatedly in one of 300,000 schedules. Neither its seed nor 6,000 targeted runs reproduce it. By inspection, the reporter and a donor each use their own exact count and the other's hint, so one can see the site below 90% while the other sees it above. The donor now uses the lower of its count and its hint, and the reporter the higher. That this was the cause is unconfirmed.
