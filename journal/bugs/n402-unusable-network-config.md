# N402: a cni.config that attached no pod reached every node (narrowed)

**Found by.** A model that acted as a tester.

**Symptom.** The rollout succeeded, and no pod started, with each of: only `bandwidth` in `plugins`; `portmap` before `ringlet-veth`; `snat: "true"` for `portmap`; `disableCheck: "true"`.

**Cause.** The dry run called only Ringlet's own entries.

**Fix.** The check refuses a list that starts with a standard chained plugin, or has a field of the wrong type. It also sends `bandwidth`, `portmap` and `tuning` a DEL of an unknown container, with their entries. By their source, that parses the entry and changes nothing.

**Test.** `TestNetworkConfigThatAttachesNoPodHaltsTheRollout`.

**Cost.** One process for each such entry. Newer runtimes accept `disableCheck` as a string, which now halts an upgrade too.

**Second fix.** The dry run also calls the ADD of `bandwidth`, `sbr`, `tuning` and `vrf` with the result of `ringlet-veth`, from the node's mount namespace and in its own network namespaces. That finds a sysctl that does not exist, for example. It costs two processes per entry and upgrade. The test is `TestEntryWhoseAddFailsInAStandardPluginHaltsTheRollout`.

**Still open.** The entry of any other plugin, such as `firewall`, can fail only in its ADD. No check can run that apart from the node: such a plugin needs the node's files, programs and agents, and often a real pod. In empty namespaces a valid entry would halt every upgrade, and on the node the ADD would change the state of a plugin that Ringlet does not know. The expected failure is `TestOptionThatFailsOnlyTheAddOfAChainedPluginHaltsTheRollout`.
