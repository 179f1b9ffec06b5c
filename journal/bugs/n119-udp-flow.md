# N119: an old UDP flow reached the next holder

A model acting as a tester found it. A client kept sending to a published port after its container's DEL.

**Cause.** The conntrack entry outlives its rule for as long as packets arrive.

**Fix.** After it has deleted the rules and the pair, `ringlet-veth` deletes every entry with one of the container's addresses as an endpoint.

**Test.** `TestDeleteEndsTheFlowsOfItsAddresses`.

**Cost.** Each DEL reads the host's conntrack table once. That was not measured on a large table. The kernel's dump filter needs Linux 5.8 and one pass for each direction and family.

**Later change.** That was slow and reset live connections, so the daemon now deletes the flows. See [N206](n206-network-reload.md).

**Narrowed.** With `scan = "all"`, the daemon also deletes the flows of addresses that pass the gate without a namespace: API allocations, releases that a snapshot has restored, and addresses that were on an interface without an allocation. Tests: `TestFlowsEndAfterAReleaseWithoutANamespace`, and for an unknown holder only the unit test `TestFlowsOfAnUnknownHolderAreStaleOnlyWhileNoInterfaceHasTheAddress`. Such addresses now share the wait of [N236](n236-reused-address-waits-for-conntrack.md).

**Narrowed again.** With `peers` or `off`, the daemon now deletes the flows of every allocation with a recorded namespace. If it installs routes or masquerades, it deletes the others too, since no second daemon can then share its network namespace. The tests are `TestFlowsEndWithoutAScan` and `TestFlowsEndAfterAReleaseWithoutANamespace`.

**What remains.** An allocation without a namespace keeps its flows on a daemon that neither scans all namespaces, routes nor masquerades. Deleting them was tried. Such daemons share one table, so a release by one deleted the flow of another's running container, as `TestReleaseWithoutANamespaceKeepsTheFlowsOfAnotherDaemon` shows. A flow has no field that names its daemon. The expected failure is `TestFlowsInASharedTableEndAfterAReleaseWithoutANamespace`.

**Failed attempt.** Each daemon held a shared lock on its network namespace, and deleted those flows while no other held one. That ended the expected failure, and kept the flows of a second daemon. But while the second daemon was stopped, the flow of its running container was deleted. An older release or another allocator takes no lock at all, so the change was dropped.

**Restarts.** The pending deletions were only in memory, so a crash lost one if the address had just been reused or moved. Each now has a file in the runtime directory, which lasts as long as the conntrack table, and is written before the address passes the gate. A daemon that stops deletes all pending flows, so that no file outlasts a rollback and later resets a running container's connections. Tests: `TestFlowsEndAfterARestartThatFollowsTheMove` and `TestFlowOwnersOutlastACrashUntilTheirRemoval`. It costs one small file per recent release, and up to 1 s at a stop that follows one. After a long downtime, the late deletion also resets translated connections from this host to the address's new holder, once.
