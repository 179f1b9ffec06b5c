# N244: a host's own routes were missing after `docker network rm`

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** The host's CIDRs had no route until the next audit, up to 30 s later.

**Cause.** The kernel deletes the IPv4 routes of an interface that goes down without a message for them.

**Fix.** A host whose own routes lead to a bridge also watches for interfaces that go down, and reloads its routes if that bridge does. The socket filter drops the link messages of a container start.

**Alternatives.** Watching deleted IPv4 addresses would miss a bridge that is only set down.

**Test.** `TestBlackholeReturnsWhenTheBridgeGoesDown` and `TestOnlyAnInterfaceThatGoesDownIsReported`.

**Cost.** On such a host, the end of a container wakes the reconciler, without a reload.
