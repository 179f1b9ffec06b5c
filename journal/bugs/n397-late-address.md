# N397: a host whose unchanged address arrived late counted as a clone

**Found by.** A model that acted as a tester, on real daemons. The deferral is a regression from the fix of [K7](k7-clone-of-cut-off-host.md).

**Symptom.** A daemon started 0.5 s before its interface had its address. For 5 s the host gave no addresses away, so a peer refused starts. If the seeds' names did not resolve either, it advertised its host name until DNS returned.

**Cause.** Without a route to a seed, the daemon advertises its host name. The verification took that for a new endpoint. Only a route to a seed ended the fallback.

**Fix.** After such a start, the endpoint counts as unchanged if the machine has its former address at the confirmation. The daemon also returns to its saved address once an interface has it.

**Alternative.** Advertising the saved address from the start was not built. A clone whose own address arrives late would then not probe its original.

**Tests.** `TestAddressThatArrivesAfterTheDaemonIsNoNewEndpoint`, `TestHostThatStillHasItsFormerEndpointDefersNothing`, and the tester's two scripts.

**Cost.** None. As after any change of its endpoint, the daemon still reopens its state once.
