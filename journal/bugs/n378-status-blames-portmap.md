# N378: status blamed portmap for a running container's address

**Found by.** A model that acted as a tester. The fix of N345 had caused it.

**Symptom.** After the release of a running container with a published port, and a restart of the daemon, `status` advised checking iptables.

**Cause.** A starting daemon retains every address that has a record, before any scan.

**Fix.** The notice omits gated addresses.

**Test.** `TestStatusDoesNotBlamePortmapForARunningContainerAfterARestart`.

**Cost.** None.
