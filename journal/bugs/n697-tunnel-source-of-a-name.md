# N697: the tunnel sent from an address of its host that peers did not admit (partly open)

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** A host advertised a name for a secondary address. After a restart of its daemon during a DNS outage, none of its containers' traffic passed the tunnel. With two A records, which the hosts received in different orders, it never passed. `check` reported neither cause.

**Cause.** Without an answer, the host took the kernel's source for a peer. With several addresses, each host took the first.

**Fix.** Until its own name has resolved, a host uses a local address from the installed set of members, which a restart already kept.

**Alternative.** All hosts could select the lowest address. That changes the address of a name that works today, so upgraded and other hosts would disagree, and the lowest may be unreachable.

**Failed attempt, for several addresses.** Commit 0b247f7a made every address of a name a member. Each then got a tunnel route too, which cut containers off from it ([N717](n717-second-address-gets-a-tunnel-route.md)), so that half is undone. Admitting the further addresses without routing them needs a second set in the firewall, and was not built. It would not help if they are on different interfaces.

**Cost.** None.

**Tests.** `TestRestartWithoutDNSKeepsASecondaryAddressAsTheSource`. `TestTunnelAdmitsEveryAddressOfAName` is the expected failure.
