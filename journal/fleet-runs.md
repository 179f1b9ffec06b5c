# What 1,800 daemons on real machines showed

Final figures and setups are in [Fleet figures of earlier commits](earlier-fleet-figures.md). Each figure here is one run.

## The burst measures the machines

The first `herd-1s`, with 50 daemons on each 4-core machine, had 24% late starts, and none of them had waited for a peer. With 10 daemons per machine it had 0.58%, on 26 of the 180 machines and spread over the whole second. With the data directories on tmpfs it had 0.09%, two thirds of it the load generator's own lag. So the refill policy is not the limit; shared cores and disks are. One daemon per machine was not tried.

## Floods fed on themselves

At 95% full, the simulator had no late start. Real daemons had 84%, with 1,848 needless refusals and 89 kB/s per host; at 100% full, 411 kB/s. The simulator has no CPU limit, so it could not show this. The counters did: 200 offer lists and 190 export retries flooded per second. A flood that arrives after the 250 ms want interval suppresses nobody, so every starving host floods, and each flood makes the next one slower.

Every host sees every flood, so each can keep the same leaky bucket without coordination. Wants, offer lists and export retries now wait while it is over budget.

| | Before, 4 cores per machine | After, 8 cores per machine |
|---|---|---|
| 95% full: late, needless refusals, kB/s | 84%, 1,848, 89 | 0.17%, 0, 6.7 |
| 100% full | 92%, 28,136, 411 | 9.3%, 4,756, 79 |

The second column also has twice the cores, so **the budget's own gain was not isolated**. In the simulator at 95% it changes nothing, as intended.

One cause is left: hints lag a fast fill by over 20 s, so hosts ask donors that are already empty. And a site that needs most of its space from other sites at once pays a quorum write and a TLS handshake for each grant.

## The descriptor table

Some refusals that were due at 1.5 s reached the client after 2.1 s. One suspect was `accept`. A threaded test program that only duplicates descriptors stalled for 137, 36 and 28 ms at descriptor 256, and for 185, 59 and 105 ms at 512, on a loaded machine: Linux waits for an RCU grace period each time it doubles the table. The daemon and the load generator now grow the table once, at their start. The log writer, the other call that could block the event loop, no longer blocks either. Neither change was timed by itself on a fleet, and refusals on a saturated machine can still be late.

## Matchmaking and the floors, on commit 483ff5f

The figures are in [Fleet figures of earlier commits](earlier-fleet-figures.md). What they do not show:

- The late share of the burst varied sevenfold between runs, and the floor's with it. Only the ratio within one run means anything: 0.9, 1.0 and 0.7 now, against 0.5, 1.4 and 1.0 on 4aa8a3e. Three runs do not separate these.
- The burst runs were shortened to save machine time, and ended while fragments were still returned. Their convergence verdict failed on both commits. The `convergence` preset times each record instead.
- `deploys` had 25% late starts but 0.71% starved, because 75 daemons saturate 8 cores. Whether the starved share meets its target on idle machines is not known.
- Five million schedules were planned. 238 of 256 shards finished, with 4,591,000 schedules and nine failures; a tenth came from an unfinished shard.
