# N586: the agent never restored a deleted plugin

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After `rm /opt/cni/bin/ringlet-veth`, the node stayed ready, and started no pod.

**Cause.** The agent copied the plugins once for each daemon.

**Fix.** Each check of the daemon also looks for the plugins, and copies them again if one is missing. The pod is unready if that fails.

**Test.** `TestDeletedPluginIsInstalledAgain`.

**Cost.** Two calls of `stat` for each check.
