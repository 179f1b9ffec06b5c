# N390: an uplink named `lxcbr0` counted as a container's interface

**Found by.** A model that acted as a tester. The fix of [N368](n368-interfaces-of-other-plugins.md) caused it.

**Symptom.** The host lost its advertised IPv6 default route, and connections to reserved addresses behind its router were not masqueraded.

**Cause.** Cilium's prefix `lxc` also begins the name of LXC's bridge.

**Fix.** Both rules except the prefix `lxcbr`.

**Test.** `TestUplinkWithTheNameOfAnLXCBridgeIsNoContainer`.

**Cost.** One more nftables rule.
