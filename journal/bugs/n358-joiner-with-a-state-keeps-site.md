# N358: a relabelled joiner that has reached a member kept its site

**Found by.** A model that acted as a tester, on the unchanged chart of 6a0398d2.

**Symptom.** A new node reached one member while its site had no quorum. Its label changed 45 s before the heal, but it joined the former site.

**Cause.** A host's site is fixed once it has stored its cluster, which precedes its admission.

By then it has asked the former site to admit it, and cannot withdraw that request. A pending admission looks the same as one that was decided while the node was cut off, so any change before the answer can leave a dead member.

**Failed attempt.** The agent reset a node without an identity or allocations whose stored site differed from its label. The node then joined the new site. But the former site admitted the earlier request once its quorum returned, so three nodes had four members. Only a reclaim removes such a member, so the change was dropped.

**Fix.** The agent waits for the admission, and reads the label again before it installs the network configuration. If the label differs, it runs `leave` and then `reset`, and the node joins the new site. A marker in the data directory lets a later pod complete those steps. Only a host that this agent has seen without an identity moves, so an adopted or migrated state keeps its site.

**Test.** `TestNodeThatWaitsForAQuorumFollowsItsLabel`, which also counts the members. It fails without the fix.

**Cost.** One read of the Node for each join, which waits up to 1 s for a hung API server. A relabelled node starts its first pod one leave and one join later. If `leave` is refused for a minute, it serves in the former site. [N332](n332-relabelled-before-join.md) has the other cases.
