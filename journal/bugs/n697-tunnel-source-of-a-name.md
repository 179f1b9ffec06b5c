# N697: the tunnel sent from an address of its host that peers did not admit

**Found by.** A model that acted as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** A host advertised a name for a secondary address. After a restart of its daemon during a DNS outage, none of its containers' traffic passed the tunnel. With two A records, which the hosts received in different orders, it never passed. `check` reported neither cause.

**Cause.** Without an answer, the host took the kernel's source for a peer. With several addresses, each host took the first.

**Fix.** Hosts admit every address of a member's name that has the family of the selected one. A host sends from a local address of its own name. Until that has resolved, it uses a local address from the installed set of members, which a restart already kept.

**Alternative.** All hosts could select the lowest address. That changes the address of a name that works today, so upgraded and other hosts would disagree, and the lowest may be unreachable.

**Cost.** Each further address of a name is one more member in the firewall, with its host route. A host of 6a547762 still admits only one. Hosts still disagree if a name server gives each another subset, or if they prefer different families.

**Tests.** `TestRestartWithoutDNSKeepsASecondaryAddressAsTheSource` and `TestEveryAddressOfANameIsAMemberAndALocalOneIsTheSource`. `TestNameKeepsItsAddressUntilALookupReplacesIt` now expects a change for an added address.
