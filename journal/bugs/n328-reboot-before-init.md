# N328: a host that rebooted before `init` counted as its own successor

**Found by.** A model that acted as a tester, on real daemons. The fix of [N296](n296-joiner-outdated-epoch.md) had caused it.

**Symptom.** When that host later died, its `reclaim` waited for a joiner that did not exist.

**Cause.** The reboot draws a new node ID. Peers kept the former one among their peers without a row, and matched it with the later member. The probe that ends a false entry waited for two rounds, and an idle fleet runs none.

**Fix.** A link replaces any earlier peer with the same name, endpoint and machine ID. An entry whose link predates the domain's first round is probed at once.

Probes are sent at every cluster version, because the earlier releases ignore an unknown kind of message.

**Test.** `TestHostThatRebootedBeforeInitIsNotItsOwnSuccessor` and `TestPeerOfOnlyTheNodeFromBeforeInitDoesNotBlockAReclaim`.

**Cost.** One probe per such entry. A member that runs an earlier release answers none, which is the remainder of [N341](n341-renamed-before-init.md).
