# N450: the ring of a large fleet did not come to rest

## Problem

With 1,800 daemons, `mass-failure --seed 9201` failed the verdict `convergence` in 3 of 6 runs: in the 30 s after the load, no poll found one digest on all hosts. The other runs took 7 to 16 s. That preset's heal is the end of its trace, so "agreement after the heal" measured the same thing.

One guess was a stuck host or subtree. The other was a background writer. The simulator, with 400 hosts and a count of the writes in each second after the load, showed the writer: each host [rewrote](../closure.md#rewriting-imported-ranges) its imported ranges, and those of retired authors, on a timer of its own, 34 to 56 s after the import or the retirement. Some host did so in 18 of the 23 seconds from 3 s after the load, and no other write occurred in those seconds but three merges. A record needs 0.3 to 3 s to reach every host, so a few per second prevent agreement. They also postponed the returns of space, which wait for a constant ring.

No record was late. But an operator who compares digests cannot tell that from a fault.

## Options

| Option | Outcome |
|---|---|
| Rewrite only in the periodic rounds | Not built. A host whose containers do not change has no round while the fleet is busy, so it would never rewrite. |
| The same, with a deadline | Not built. The writes at the deadlines prevent the constant ring, and so cause the next ones. |
| Rewrite at multiples of a wall-clock interval | Not built. The protocol has no common clock. |
| **A due rewrite follows the next transfer that the host sees, or else its next round** | Chosen. Under load it is as prompt as before. A rewrite triggers no other, so the writes end with the transfers. |

## Gain

**Simulated**, `mass-failure` with 400 hosts, one seed, in the 27 s after the load:

| | Seconds with a rewrite | Longest agreement | First returns of space |
|---|---|---|---|
| Before | 18 | 1 s | After 29 s |
| After | 5, all inside rounds | 3 s | After 9 s |

With real daemons, one run each, the hosts agreed 7.1 s after the load before the change and 2.6 s with it (560 daemons on ten cores; the first run shared them). With 1,800 daemons on 32 cores that also had other load, the verdict passed and they agreed after 7.5 s.

`TestHostsAgreeBetweenRewrites` fails without the change. `TestIdleHostsRewriteWhileOthersTransferSpace` excludes the first option.
