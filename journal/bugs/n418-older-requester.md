# N418: a host of cc51cfe gets no released static address from newer hosts

**Found by.** A model that acted as a tester, on real daemons. Donors of a80d4a5 have it too.

**Symptom.** During an upgrade from cc51cfe, a host of that release refuses starts while the only free addresses are released static ones on newer hosts. It ends with that host's upgrade.

**Cause.** A newer donor gives such an address only to a request that accepts pinned addresses. cc51cfe says so only for a subnet.

**Failed attempt.** The donor took `AcceptsDelayed`, which only the older release sends, as that acceptance. The tester's script still had its 19 refusals. We infer that the older host does not ask a donor that offers no available address. Offering it the pinned ones too was not tried: it could then take them while other hosts have ordinary addresses.

**Test.** `TestOlderRequesterGetsAReleasedStaticAddress` is the expected failure. The simulator cannot run cc51cfe, so the test sends its request, and does not cover the offer.

**Ended.** A daemon of cc51cfe is no longer a peer ([minimum cluster version](../minimum-cluster-version.md)). The expected failure is deleted.
