# N479: a snapshot behind a slow link allocated before its handshake had ended

**Found by.** A model that acted as a tester, on the unchanged executables of 6a547762.

**Symptom.** The only host of a site with a round trip of 2 s was restored from a recent snapshot. After 5 s it allocated the address of a hub's container, and proved stale 4.5 s later.

**Cause.** `PeerTimeout` ignored a connection in progress. So did the waits for a second witness, for a keeper and for another site.

**Fix.** [A proof of life outweighs each of these timeouts](../proof-of-life-at-boot.md), and they follow the measured round trip.

**Test.** `TestRecentImageBehindASlowLinkNeverServes`, `TestRecentImageBesidePausedPeersNeverServes`, `TestImageWaitsForTheHandshakeOfAPausedKeeper`. `TestWitnessesOutweighAPeerThatStaysPaused` and `TestRebootedHostServesOnceItsLivePeerIsGone` bound the wait.

**Cost.** On such a link a reboot serves after 12 s instead of 5 s (simulated). The linked entry has the others.
