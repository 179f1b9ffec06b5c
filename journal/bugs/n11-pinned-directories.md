# N11: the pod kept using deleted or replaced directories

**Found.** A model acting as a tester found it. Under the chart, a deleted data or runtime directory stopped all starts. A replaced one lost acknowledged allocations at the next boot.

**Cause.** A hostPath mount stays on its inode.

**Fix.** The agent covers the pod's `/var/lib` with the node's, with mount propagation, so the daemon's own checks see what the next boot will. For the runtime, plugin and network directories it compares each mount with the node's path four times a second, and mounts a changed one again while the daemon is stopped.

The first version also followed a linked directory below the mount point of an unmounted disk, where the next boot would hide the state. The pod now stays on that disk until another is mounted.

**Rejected.** Mounting `/run` would bring in every container's filesystem. Paths through `/proc/1/root` break the resolution of symbolic links. Remounting the data directory too would notice a change only after an acknowledgement.

**Test.** `TestChartWithItsDefaultValuesSurvivesFaults`.

**Second fix.** A linked `/var/lib/ringlet` gets the second mechanism, so an allocation between a replacement and the remount was acknowledged from the old directory. The agent now passes that mount to the daemon, and each commit resolves the node's path below `/proc/1/root`, keeping absolute links within that root. The commit fails while the mount is stale. The same test asserts it, with a stopped agent.

**Cost.** The pod sees the mounts below `/var/lib`, which must be on a shared mount. With a linked directory, each commit makes a few dozen more system calls, and changes fail with `storage_failed` between a replacement and the remount.
