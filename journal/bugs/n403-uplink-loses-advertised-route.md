# N403: IPv6 forwarding cost an uplink its advertised default route

**Found by.** A model that acted as a tester. The fix of [N368](n368-interfaces-of-other-plugins.md) caused the case of `lxc-br0`; a80d4a5 has the others.

**Symptom.** With an IPv6 prefix, the host lost that route if its uplink was named `lxc-br0` or `veth0`, or was deleted and created again.

**Cause.** `accept_ra=2` is written once, when forwarding is enabled, and not to an interface with the name of a container's.

**Fix.** An interface with an IPv4 default route counts as an uplink whatever its name. An advertised route would be no evidence, since a container can advertise one.

**Test.** `TestUplinkWithTheNameOfAContainerKeepsRouterAdvertisements`.

**Cost.** One read, when forwarding is enabled.

**Failed attempt.** With `accept_ra=2` as the default, a recreated uplink inherits it. But so does the interface of every container of another plugin, which could then become the host's router; `TestIPv6ForwardingKeepsRouterAdvertisementsOnlyOnUplinks` forbids that. Writing it to each new uplink would make a host accept advertisements although its operator had ended them by enabling forwarding, because both have the same settings.

**Fix of the recreated uplink.** The two hosts do differ in one setting: when Ringlet enables forwarding, it also gives the loopback interface `accept_ra=2`, which has no effect there. If the daemon finds that, it applies the same rule to each new interface. It reacts to the interface's link-local route, so the setting precedes the router solicitation, which waits for duplicate address detection. An interface that already ignored advertisements gets `accept_ra=0`, so that it keeps doing so. Remembering each interface's name was rejected, because a restart would forget it. The test is `TestRecreatedUplinkKeepsRouterAdvertisements`.

**What stays.** A daemon with neither `install-routes` nor `masquerade` leaves the host's settings alone.
