# N57: ADD failed if only `lo` had IPv6 disabled

A model acting as a tester found it. No container of a dual-stack cluster started on that host.

**Cause.** The host's fallback source address could not be added to `lo`.

**Fix.** That refusal is ignored. Forwarding does not need the address.

**Test.** `TestVethNeedsNoIPv6OnTheLoopbackInterface`.

**Cost.** Such a host needs a global IPv6 address of its own to connect to its containers over IPv6.
