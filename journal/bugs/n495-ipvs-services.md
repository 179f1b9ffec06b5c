# N495: a published port captured the Services of kube-proxy in the mode ipvs

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A pod with `hostPort` 443 received the connections to every Service with that port. The tester emulated kube-proxy's rules, because the kernel had no IPVS.

**Cause.** In that mode each Service's address is a local one, on `kube-ipvs0`, and the mappings applied to every local address. kube-proxy exempts its addresses with `ACCEPT`, which ends only its own table. `portmap` shares that table.

**Fix.** The set `services` holds the addresses of `kube-ipvs0`, and no mapping applies to them, even one whose `hostIP` names them. The transaction that creates the table fills it. The daemon updates it at each change of an address.

**Rejected.**

- The expression `fib` does not name the interface of a local route, so no stateless rule can tell the addresses apart.
- A match on kube-proxy's ipset needs that set to exist first, and `nft` cannot load such a rule again.
- A set of the host's own addresses would leave a virtual IP unmapped on every host whose daemon is down.

**Test.** `TestPublishedPortLeavesTheAddressesOfServicesAlone`. It has run against no real IPVS.

**Cost.** One lookup for each new connection, and a listing of the set at each change of the host's addresses and every 10 s. A Service that is created while the daemon is down is exempt only from its next start.
