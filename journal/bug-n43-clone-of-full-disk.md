# N43: a clone displaced an original whose disk was full

**Found by.** A model that acted as a tester, and had written none of the code.

**Symptom.** The clone took the reachable original's identity, and both allocated the same addresses.

**Cause.** The original authenticates the clone's probe, cannot sync its log, and closes the connection. The clone took that for an endpoint without a daemon.

**Fix.** A probe that is authenticated, and ends without a hello or a refusal, is undecided and is repeated after 0.8 s. Only a holder of the cluster key can delay a host in that way.

**Test.** `TestCloneWaitsForAnOriginalWhoseDiskHasFailed`.

**Cost.** A host with a new address stays `unconfirmed` while any daemon with a failed disk has its previous one.
