# N512: in a cluster of two, every reboot changed the containers' addresses

**Found by.** A model that acted as a tester, on the unchanged executables of 6a547762.

**Symptom.** After a reboot beside a healthy peer, 11 of 12 containers got new addresses, although their former ones were free on that host.

**Cause.** One of two voters is no quorum, so the host deferred its addresses until every other member had answered a round. That included the peer that had just confirmed it.

**Fix.** A host that has answered as a witness has shown its grants, and is no blocker.

**Test.** `TestRebootBesideItsOnlyPeerDefersNoAddress`.

**Cost.** None.
