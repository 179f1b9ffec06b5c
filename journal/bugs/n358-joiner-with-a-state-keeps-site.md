# N358: a relabelled joiner that has reached a member keeps its site (open)

**Found by.** A model that acted as a tester, on the unchanged chart of 6a0398d2.

**Symptom.** A new node reached one member while its site had no quorum. Its label changed 45 s before the heal, but it joined the former site.

**Cause.** A host's site is fixed once it has stored its cluster, which precedes its admission.

**Why it stays.** By then it has asked the former site to admit it, and cannot withdraw that request. A node whose admission is pending has the same state as one whose admission was decided while it was cut off. In the second case, a change of the site gives one node two identities, and an automatic `reset` leaves a dead member, which can be a voter. Both are worse than the bug. The chart's values now say when the label is read.

**Failed attempt.** The agent reset a node without an identity or allocations whose stored site differed from its label. The node then joined the new site. But the former site admitted the earlier request once its quorum returned, so three nodes had four members. Only a reclaim removes such a member, so the change was dropped.

**Test.** The expected failure is `TestNodeThatWaitsForAQuorumFollowsItsLabel`.
