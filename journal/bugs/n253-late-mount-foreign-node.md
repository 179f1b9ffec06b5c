# N253: a late mount let a node of an earlier installation serve

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** A node that was off during a reinstallation booted, and its data disk was mounted after its pod had started. It gave 3 of 3 pods addresses of another node's pods, although the ConfigMap named the new cluster. After such a mount, a relabelled node never started its daemon.

**Cause.** The agent read `kubernetes.json` once, without the disk, and so knew neither the node's cluster nor its site. The daemon refused the state. The agent then ran the fallback from the disk, with the old cluster's ID.

**Fix.** When that file shows another cluster or site than the agent has last read or written, the agent stops its daemon and prepares the node again. No fallback runs with another ID than the recorded one.

**Test.** `TestForeignNodeIsWithdrawnAfterALateMount`, `TestNodeKeepsItsSiteAfterALateMount`, `TestNoFallbackRunsInAnotherClusterThanTheRecordedOne`.

**Cost.** The agent reads that file at each check of the daemon.
