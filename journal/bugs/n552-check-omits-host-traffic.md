# N552: the connectivity check misses a firewall that drops hosts' traffic (open)

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** With a strict reverse path rule in the firewall, a host does not reach a container behind the tunnel, and `check --connectivity` passes.

**Cause.** A host's packet arrives on `ringlet0`, but the unmarked route to its source uses the uplink. The check sends only from containers.

**Status.** Open; no fix was attempted. The check should also send from the host. That needs a new kind of loss in its report, and must omit IPv4 on hosts that advertise IPv6 addresses.

**Test.** `TestConnectivityCheckCoversTrafficFromHosts` is an expected failure.

**To avoid it.** Make the rule loose, or exempt `ringlet0`.
