# N53: a repeated DEL deleted a newer container's interface

A model acting as a tester found it. With the daemon down, a DEL removed `eth0` of whichever container had its namespace path.

**Cause.** Without its own pair, the plugin took any veth interface for one that `ptp` had made for this container.

**Fix.** It deletes such an interface only if it has the allocation's address or a MAC address of `prevResult`, and never one whose peer has the alias of `ringlet-veth`.

**Test.** `TestDeleteWithoutTheDaemonRemovesOnlyItsOwnInterface`.

**Cost.** Without the daemon and `prevResult`, an interface of `ptp` stays until its namespace ends. The gate keeps its address.
