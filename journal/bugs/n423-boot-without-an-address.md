# N423: a boot without an IP address made the next boot look like a clone's

**Found by.** A model that acted as a tester, on real daemons, in 3 of 3 runs.

**Symptom.** A host booted without an address, and then again with its usual one. It deferred its free space, so a peer refused starts.

**Cause.** The first boot wrote its fallback endpoint to `last-alive`, and the second took that for its previous endpoint.

**Fix.** A daemon without an address keeps the endpoint that the file has.

**Test.** The second part of `TestAddressThatArrivesAfterTheDaemonIsNoNewEndpoint`.

**Cost.** A host that has lost its address and its routes to every seed for good counts as moved at each boot.

**Lead.** Once, a clone that had first booted without an address served under its paused original's identity, without a duplicate. Two repetitions did not show that.
