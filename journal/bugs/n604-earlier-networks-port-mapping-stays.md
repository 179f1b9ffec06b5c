# N604: the port mapping of a pod's earlier network stayed

**Found by.** A model that tested the fix of N428 on a real Kubernetes cluster.

**Symptom.** A pod with a `hostPort` started through containerd's default network. After the agent had restarted its sandbox, the port was dead, also for later pods. On commit 6a547762 the same followed the pod's deletion.

**Cause.** The runtime sends DEL only to the current network. Ringlet had no allocation for the pod, so it removed no rule of portmap.

**Fix.** A DEL with published ports and without an allocation removes portmap's rules for the addresses that both the pod's interface and the runtime's cached result for that container have. Either alone could by now be another container's.

**Cost.** One listing of the cache in such a DEL.

**Test.** `TestDeleteRemovesThePortMappingsOfTheContainersEarlierNetwork`.

**Still open.** If the namespace is gone before the DEL, only the cached result names the address, which may be another container's by then. So the rule stays until the next boot. `TestDeleteWithoutANamespaceRemovesThePortMappingsOfTheEarlierNetwork` is the expected failure.
