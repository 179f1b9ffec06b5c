# N254: a disk that was mounted while the container started was never used

**Found by.** A model that acted as a tester, on the unchanged chart.

**Symptom.** The daemon joined under a new identity in the directory under the mount point, despite the mount record. The next boot lost the allocations of that identity.

**Cause.** The disk was mounted between the runtime's bind mount and the agent's start. The agent took the difference between the pod's and the node's directory for a symbolic link, and then for a kubelet in another mount namespace, so it followed neither.

**Fix.** The agent covers `/var/lib` unless the data directory really is a link. It follows a link that differs from the start if the pod and process 1 see the same link.

**Test.** `TestChartWithItsDefaultValuesSurvivesFaults` mounts a disk in that interval, on one node with a link and one without.

**Cost.** None.
