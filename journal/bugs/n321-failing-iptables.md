# N321: a failing iptables let an address move with its port mapping

**Found by.** A model that acted as a tester. It was a gap in the fourth fix of [N39](n39-stale-port-mapping.md).

**Symptom.** iptables was absent for 2 s while a gone container's address moved. The old published port led to the next holder.

**Cause.** What breaks `portmap` also breaks the listing of its rules, and a failed listing counted as one without a mapping.

**Fix.** After a failure of `portmap`, the address may move only if each firewall program that existed at the ADD works and lists no rule.

**Test.** `TestAddressStaysOnItsHostWhileIPTablesFails`.

**Cost.** Each ADD searches `PATH` for two programs. Where one is installed but never works, the address of a container without a DEL stays on its host for 10 minutes.
