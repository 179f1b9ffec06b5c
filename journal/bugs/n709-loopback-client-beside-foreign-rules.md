# N709: a published port does not answer on 127.0.0.1 beside some foreign rules

**Found by.** A model acting as a tester, on real daemons. It is a regression of [N492](n492-loopback-flow.md)'s fix. Commit 6a547762 does not have it.

**Symptom.** The port answers on the host's other addresses, but a client of `127.0.0.1` times out, in three cases:

1. Both `ringlet-veth` and a chained `portmap` have the capability `portMappings`, and the daemon has restarted. This is fixed.
2. Another program's chain of type `route` changes the packet mark at a priority above -99. This is **open**. iptables and the usual priority `mangle` come earlier, and work.
3. The port is not Ringlet's: the operator's own rules translate it, with a source that is on no interface. This is fixed.

**Cause.** In the first case, the daemon also cleared the `route_localnet` that `portmap` had set, and `portmap`'s translation precedes the rule that replaces the source. In the second, the kernel routes the packet again after that chain, when its loopback source is already back. In the third, the reply got that source as its temporary destination, and was forwarded.

**Fix of the first case.** The setting stays for a container that a mapping of `portmap` leads to. The daemon also clears it only in its first repair and in one that rewrites rules, so not between the ADDs of the two plugins. Such a container has `portmap`'s guard, as without Ringlet's ports.

**Fix of the third.** If the temporary destination is not local, the same rule restores the client's.

**Attempt on the second.** With the chain `restore_source` at the priority 1000, the port answered beside the route chain. But every filter chain then sees the source `0.0.0.0`: under the policy `DROP` with a rule that accepts `127.0.0.0/8`, the port did not answer. Both kinds of chain can have the priority 0, so no position serves both. Filter chains are the more common kind, and only one of the priority -100 or -99 can see `0.0.0.0` now.

**Why N492's fix stays.** Without it, every container with a published port can reach the host's loopback services after a flush of the firewall. An operator who prefers that risk sets `net.ipv4.conf.all.route_localnet=1`.

**Tests.** `TestDaemonKeepsTheRouteLocalnetOfAChainedPortmap` and `TestForeignTranslationOfALoopbackClientMayTakeASourceThatIsNotLocal`, which fail without their fixes. `TestLoopbackClientBesideALateRouteChain` is the expected failure, and also tests the workaround.

**Cost.** The daemon lists `portmap`'s rules once in such a repair, if an interface has the setting. A reply to a loopback client takes one more lookup of an address's type.
