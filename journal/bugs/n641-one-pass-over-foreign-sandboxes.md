# N641: a pod kept another allocator's address if the agent's one pass missed it

**Found by.** A model acting as a tester, on commit 44cb002b.

**Symptom.** Pods on two new nodes kept `10.88.0.2` indefinitely, and `ringlet check` passed. Either containerd restarted just after the agent had disabled its default network, or that network's ADD was still running.

**Cause.** [N428](n428-another-network-configuration-serves.md)'s restart made one pass, about 2 s after the rename, and took an empty result as final. A running ADD has no cached result yet, and a stopped containerd has no socket.

**Fix.** The passes never end: their interval grows from 3 s to about 17 s. A sandbox that no runtime lists is logged, and tried again.

Endless passes could keep every pod of a node from running, if the runtime reads another directory than `cni.configDirectory` and has another plugin there. So they stop no further sandbox once a restarted pod has returned with another allocator's address, and log the cause. The next renamed file resumes them.

**Rejected.** Stopping only the sandboxes whose network is in a renamed file needs no such rule. But it misses a file that a bootstrap script has deleted.

**The same tester's lead.** The time of the node's first Ringlet pod came from the runtime directory only while that was empty, and `ringlet-bgp` writes there too. A test confirmed that. Whichever pod first finds the directory empty now records its time in the link `first-mount`. That also covers an agent that crashes before its first pass. An agent that may let another allocator serve removes the link.

**Tests.** `TestPodThatTheFirstPassMissesRestarts`, `TestRestartsEndIfTheRuntimeKeepsTheOtherAllocator`, `TestSpeakerKeepsTheTimeOfTheFirstMount` and `TestPodThatOvertookACrashedAgentRestarts`.

**Cost.** Each pass reads one small file per pod. It asks the API server at most once per renamed file, and the runtime only about a foreign sandbox.
