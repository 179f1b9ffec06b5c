# N150: the `key` commands replaced a symbolic link

**Found.** A model acting as a tester found it. If the key file was a link, a rotation left the real file with only the removed key, which returned with the link.

**Cause.** The commands renamed a new file over the path. Run as root, that also took the file from a daemon of another user.

**Fix.** They replace the link's target, and root keeps its owner, its group and the group's read permission.

**Test.** `TestReplaceFileWritesTheTargetOfASymbolicLink`, `TestReplaceFileKeepsTheOwnerAndTheGroup`.

**Cost.** None.
