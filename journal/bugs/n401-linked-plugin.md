# N401: a standard plugin that was a symbolic link halted every upgrade

**Found by.** A model that acted as a tester. Commit a80d4a5 has the bug too.

**Symptom.** After `ln -s /usr/lib/cni/* /opt/cni/bin`, pods started, but an upgrade reported that the node lacked `portmap`.

**Cause.** The agent looked the plugin up in its pod, where the link dangles.

**Fix.** It does so in the node's mount namespace, where it already ran VERSION.

**Test.** One node of `TestChartWithItsDefaultValuesSurvivesFaults` has such a link.

**Cost.** None.
