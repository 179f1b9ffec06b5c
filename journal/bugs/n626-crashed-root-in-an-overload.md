# N626: an overloaded fleet converges slowly after the loss of its root

**Found by.** A model that changed the waves, in the simulator, when the seed of an overload test began to select the root.

**Symptom.** The root of the gossip crashes or pauses while the processors are overloaded. With 0.2% of a core for each of 30 hosts, agreement takes 25 to 41 s, and the hosts pull 2.4 to 3 records for each new one. In a mass failure among 240 hosts, agreement takes 14 to 25 s if the root is hit, and 1 to 2 s otherwise. Commit 4c475138 needs 15 to 25 s there, so the faster waves are not the cause. It was not run on real daemons.

**Cause.** The hosts keep advertising the lost root for over 15 s, because its notices circulate for longer than the limit of 1.5 s.

It was worse than that. While the root stayed down and the load lasted, nearly every host still advertised it after 35 s, in 8 of 8 seeds. A host concluded from a timeout that a longer path to the root was real.

**Failed attempts.** [Two rules](../backup-parents.md#the-root): a longer timeout, and the second rule below by itself.

**Fix.**

1. A host remembers its best path to each root, and accepts a longer one only with a higher sequence number of that root (`gossip/rootclaims.go`). It requests one through the neighbor that offers the path, so only a running root can answer. Babel's feasibility condition has the same idea. Only the hosts on the request's path get the new number. An older daemon forwards no request, so below cluster version 6 a host still forgets its paths after 1.5 s.
2. A host that starts replaces no working root, like one that resumes. The earlier attempt also made restarted hosts pull from resuming neighbors, because one flag served both purposes.

Simulated, with 30 hosts that have 0.2% of a core each, of which the root and six others crash; seeds 1 to 8:

| Time from the end of the load until all agree | Timeout | Rule 1 | Both |
|---|---|---|---|
| The seven stay down | 9 to 16 s | 0.5 to 3.2 s | Not measured |
| They restart after 10 s | 16 to 35 s | 14 to 39 s | 6 to 20 s |

With rule 1, the last host drops the lost root after 5 to 24 s.

**Tests.** `TestOverloadedHostsStopAdvertisingALostRoot` fails without rule 1, and `TestOverloadedHostsPullLittleMoreThanWhatTheyLackAfterTheRootsCrash` without rule 2. `TestHostsAdoptALongerPathToARunningRoot` fails if the root answers no request. The second test's ratio of 2 holds on its seed, and on 4 of those 8.

**Cost.** Two optional numbers in a notice. A longer path is adopted after a round trip to the root instead of 1.5 s. The root is no longer always the host with the least node ID.
