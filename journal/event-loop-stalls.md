# Why the event loop was late

## Problem

In the mass failure on 1,800 daemons, healthy hosts refused 110, 3 and 13 starts because "the event loop did not respond". We suspected one expensive callback, such as `listFreeCIDRs` or a snapshot.

## Cause

It was a backlog on a saturated machine. In one `release-check` history, the ring grew by 2,700 ranges a second. On the machine with the slowest refusals, 23 of 50 daemons then took over 700 ms for a status request, and two took 4 s. A start waited behind that backlog to send its order, and again for its grant.

Timing every callback on one saturated machine agreed. A loop that was 3.3 s behind ran without a break, but its process got only 16 to 22 ms of CPU time per 500 ms. Snapshots took 2% of the CPU samples, and the garbage collector's marking and sweeping 12%.

The message was also misleading. It appeared whenever no grant had come and the loop was 50 ms late for its own refusal.

## Two queues

Pushes, pulls, snapshots and most timers now wait in a bulk queue, which everything else may overtake. The opposite design, a fast path for selected callbacks, was rejected: a scan's result could have overtaken `ExpectConfiguration`, which must precede it.

All runs are of `mass-failure`, on one machine and tmpfs. Figures are per seed.

| Setting | Build | Refusals | On hosts without a fault | Late on those, % |
|---|---|---|---|---|
| 600 daemons on 16 cores, side by side, seed 21 | b295d05 | 1,707 | 196 | 17.3 |
| | 4308550, two queues | 1,551 | 32 | 16.5 |
| 600 on 32 idle cores, alternating, seeds 31 to 33 | b295d05 | 0, 0, 281 | 0 | 3.0, 3.2, 2.4 |
| | c01bf18, two queues | 0, 0, 267 | 0 | **5.8, 4.2, 4.6** |
| 324 on 10 cores and a /15, side by side, seeds 31 and 33 | b52cefd with one queue | 1,175, 35 | 0 | 1.9, 6.3 |
| | b52cefd | 1,471, 0 | 0 | 2.1, 4.6 |
| | The same, with only unicasts urgent | 1,484, 87 | 0 | 2.7, 4.4 |

Only the last setting isolates the queues, and it shows no clear gain. On seed 31, the slowest refusal took 1.93 s with one queue, and 2.44 and 2.31 s with two. The gain on healthy hosts appears only in the first setting, where hosts also sent 33 instead of 23 kB/s and pulled twice as often. We suspect summaries that overtake pushes. The rise of late starts in the second setting has no known cause.

## Resumed hosts

Nearly all remaining refusals are on hosts that resume with about 350 queued starts. Such a process got 5 to 10% of a core, and one callback took up to 380 ms of wall time. In the simulator, with 600 hosts and seed 33, a whole core per host gives no refusal and a slowest start of 130 ms. With 5% of a core, 1,789 starts are refused.

## Refusals over 2 s

The [arrival clock](arrival-deadline.md) took one second without activity for a pause, and extended the deadline by it. Starved daemons can have such gaps, so the threshold is now 1.8 s. Its effect on a fleet was not measured by itself.

Resumed hosts still took up to 2.44 s. The clock assumes at most 500 ms in the listener's backlog, and they needed about a second to accept their connections. Removing that limit is the next thing to try.

## After a power loss of every host

1,207 of 1,701 hosts became provisional: they served, but could neither order nor donate. Each needed a witness in every site, and all dialed the same few gateways. Of 420 simulated hosts, 276 were unconfirmed after 4.5 s. Each host now dials the other sites from its own position on the cycle.

## Evidence to reusable space

The fence hook's query backed off to 8 s, so a report could wait 10 s. It is now repeated every 2 s, which raises a site's calls from about 0.65 to 1.4 a second while a member is suspended.

In the second setting above, the destroyed hosts were retired 3.4 to 8.1 s after their blockers began to resume or reboot, and the slowest reboot took 3.0 to 5.2 s. In the first setting, voters preempted each other's slow rounds, and retirement took 14 and 16 s.
