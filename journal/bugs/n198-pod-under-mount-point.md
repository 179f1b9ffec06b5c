# N198: a pod saved under the mount point of a linked data directory

**Found by.** A model acting as a tester of the storage fixes. It is probably a regression of commit 824a6ea.

**How it showed.** `/var/lib/ringlet` was a symbolic link to a disk, which was unmounted lazily. The daemon acknowledged an allocation under the mount point, and listed none after a reboot.

**Cause.** The agent mounted the uncovered directory into the pod, where the mount point is always the same, so the daemon saw no unmount.

**Fix.** A running agent keeps its mount while the node's disk is unmounted (commit 29bdd31). A new container gets the uncovered directory from the kubelet, so the agent also records the node's mount point in the runtime directory, and starts no daemon until the disk is back. Without a link, the agent now detaches the covered hostPath mount, which kept the filesystem alive.

**Test.** The steps "data directory behind a symbolic link" and "deleted and replaced directories" of `TestChartWithItsDefaultValuesSurvivesFaults`.

**Cost.** Such a new pod runs no daemon until the mount. Behind a link, the pod's mount keeps a failed filesystem alive, so the pod must be deleted before the same disk is mounted again.
