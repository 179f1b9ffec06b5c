# N393: a donor that is restored at once can be confirmed before its grant has spread (open)

**Found by.** The campaign, on seed 682027059 at commit 5b790bc. A model read the trace. It was not reproduced on real daemons.

**Symptom.** `a-1` granted two addresses to `a-3`, and lost power 2 ms later. An earlier image of it started after 1 s, and was confirmed 64 ms later. It adopted one of those addresses again, which a container on `a-8` held by then. No link was cut.

**Cause.** Three of the six other members had the grant or a later record of that address. The restored host got only the earlier record from the peers that confirmed it. Unlike in [K4](bug-k4-unseen-grant.md), the hosts that knew were reachable, so no proof rules out a fix.

**Ruled out.** The schedule fails in the same way without the longer parent timeout of [K28](bug-k28-lasting-overload.md). Two scripted histories did not show it: a static claim or an ordinary grant just before the power loss, on eight otherwise idle hosts, with 200 seeds for each of several downtimes up to 10 s.

**Not tried.** A fix changes the protocol. A host whose downtime is shorter than the time that gossip needs to route around it could wait for the rest of that time before it counts witnesses. That would slow only the quickest reboots.

**Test.** `TestDonorThatIsRestoredOneSecondAfterAGrantDoesNotAdoptItAgain` replays the seed as an expected failure. The campaign still draws this history.
