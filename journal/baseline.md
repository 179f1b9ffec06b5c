# The baseline

The baseline is commit `3a977ae`: the first on which a Podman container started with a Ringlet address under the bridge plugin, and 100 daemons in three sites passed the history check through a split and `kill -9` restarts. Later versions are measured against it.

First figures, from one run on a 32-core machine that was busy with other work:

    ringlet-testbed bench fleet-split --hosts 100 --kills 10 --duration 40s --warm-up-per-second 60000

| Measure | Value |
|---|---|
| Addresses checked; duplicates, lost, refusals | 34,401; 0, 0, 0 |
| 1,426 measured starts: p50, p99, maximum | 1.43 ms, 4.87 ms, 11.6 ms |
| Late-start share, worst window | 1 of 312 |
| Concurrent fdatasync, p50 | 0.63 ms |
| Cold start | 0.8 s |
| Convergence after a 20 s split | 0.45 s |
| Restart to first answer, p50 | 26 ms |
| Evidence to reusable space | 3.0 s |
| Gossip and resident memory per host | 1.3 kB/s, 17.6 MB |
