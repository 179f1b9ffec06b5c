# Two mistakes with `reset` and `adopt-state`

**Found by.** A model acting as a tester, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `reset` with the wrong `--runtime-dir`, the next start restored the old identity. | The real mirror survived, and the data directory looked wiped. | A start ignores a mirror whose state was archived by `reset`. | `TestMirrorDoesNotUndoAResetWithAnotherRuntimeDirectory` |
| After `adopt-state` as root, a daemon of another user could not open its state. | The new files belonged to root, with mode 0600. | Both commands refuse a directory of another ordinary user. | `TestOfflineCommandsRefuseTheDirectoryOfAnotherUser` |

**Cost.** A root daemon's directory that belongs to another user needs a `chown` first.
