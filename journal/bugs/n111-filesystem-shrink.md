# N111: shrinking the filesystem set the state aside

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** After an offline `resize2fs`, the intact state was set aside as `moved`.

**Cause.** The shrink renumbered the marker's inode.

**Fix.** The marker is identified by its birth time, which the shrink keeps and no copy does. The inode number counts only on a filesystem with neither birth times nor generations.

**Test.** `TestRenumberedInodesKeepTheState`.

**Cost.** A copy that replaces the marker within the clock tick of the marker's creation is no longer told apart.
