# N664: a restarted host that reaches only a distant site refuses its first starts (narrowed)

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** A host was cut off from its own site, and restarted. The other site was 300 ms away. The starts beyond its free addresses were refused after 0.85 s with "reaches no peer".

**Cause.** A handshake takes three round trips, which is longer than the timeout of an isolated host. With the whole timeout alone, the tester's script still failed: the search had flooded before the host had a link, and repeated that only 400 ms later.

**Fix.** A request that arrives within 1.5 s of the daemon's start gets its whole timeout. When the only link opens, the host orders from that peer without a probe.

**Test.** `TestRestartedHostGetsAddressesOverItsFirstDistantLink` fails without either part. At a round trip of 260 ms, it requires that no refusal comes early, and that at most 78 of 160 restarts have one: 57 do, and 100 without the order. Its first version required success after each link within 0.8 s, which held only for its six seeds. The tester's script, at 300 ms, served all starts in one of two restarts, after 1.22 s.

**Cost.** In the first 1.5 s after its start, a host that is cut off refuses after 1.45 s instead of 0.85 s.

**Still open.** A handshake and an order need four round trips, so no start is served in time from about 360 ms. Below that, the first link is often late: in the simulator it took 0.6 to 1.2 s at a round trip of 220 ms. Of 130 restarts, 1 had a refusal at 100 ms, 1 at 140 ms and 11 at 200 ms; about a third did at 260 ms. Some of those had a link after 0.55 s, and their cause is not traced. Ordering from another site at once would help there, but every host of a mass restart would then cause exports. That was not built. `TestRestartedHostGetsAddressesFromASite400MillisecondsAway` and `TestRestartedHostGetsAddressesFromADistantSiteAfterEveryRestart` are the expected failures.
