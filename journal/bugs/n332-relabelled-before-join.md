# N332: a node that was relabelled while it waited to join joined its former site

**Found by.** A model that acted as a tester, on the unchanged chart of db57a366. It is a remainder of N265.

**Symptom.** A firewall kept a new node from joining. Its label was corrected 40 s before the port opened, but it joined the site of the old label.

**Cause.** A daemon gets the label at its start. The agent reread the label, but compared only the other settings to decide on a restart.

**Fix.** The agent restarts a daemon without a host ID if the label differs from the one that it passed. It does not compare the site that the daemon reports, because a stored site would then cause endless restarts.

**Test.** `TestWaitingDaemonFollowsTheLabelOfItsNode`.

**Cost.** One restart of a daemon that serves nothing.

**Failed attempt.** The agent stopped a waiting daemon while it could not read the label. A node whose peers became reachable during an outage of the API server then had no daemon, where without the change it joined and served. A refusal on every such node is worse than a wrong site on one that was just relabelled, so the change was dropped.

**Second fix.** The agent polls the label, so a join within about 23 s of the change still used the former one. Since the fix of [N358](n358-joiner-with-a-state-keeps-site.md), such a host leaves and joins again before its first pod.

**Still open.** The node keeps the former site if it cannot read the label at its admission. It then sees the same as a node whose label has not changed, and that node must serve during an outage of the API server, as the failed attempt showed. Once it has pods, a move would take their addresses. The same holds for a cluster's only host, which cannot leave, and for a pod that restarts in the instant of the admission. By the code, that instant lasts until the daemon has recorded the leave: an agent that is killed just after it has written its marker leaves a member that the next agent has not seen joining, so that one removes the marker. The expected failure is `TestNodeJoinsTheSiteOfALabelThatItCannotRead`.
