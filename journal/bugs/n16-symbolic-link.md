# N16: a symbolic link to a new disk discarded the mirror

**Found by.** A model acting as a tester, on the executables of commit a80d4a5.

**How it showed.** The lost data directory was replaced by a link to another disk. The start ignored the mirror and overwrote it, with 10 allocations.

**Cause.** The mirror's checksum covers the resolved path.

**Fix.** The [recorded location](n9-detached-disk.md) supplies the earlier resolved path, and the mirror counts if the configured path is unchanged. The mirror of another path is archived, so that `adopt-state` can take it. The same mistake was in the running daemon, which kept writing to a link's old target; it now follows the configured path at each commit.

**Test.** `TestSymbolicLinkToANewDirectoryGetsTheState` and `TestMirrorOfALostDirectoryCanBeAdoptedAtAnotherPath`.

**Cost.** None. The mirror's format is unchanged.
