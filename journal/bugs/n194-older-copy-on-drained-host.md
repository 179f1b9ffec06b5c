# N194: an older copy replaced the state of a drained host

**Found by.** A model acting as a tester of the storage fixes. It is a regression of commit 3af4f81.

**How it showed.** A host ran on a spare disk and released everything, and a peer took its static addresses. With the first disk mounted again, it listed 5 addresses that the peer held.

**Cause.** A state without allocations counted as unneeded, although it held releases, transfers and votes.

**Fix.** [The rule of N193](n193-older-copy-after-late-mount.md): an older copy never wins.

**Test.** `TestOlderCopyNeverDisplacesTheRunningState`, and the mutation `older-copy-displaces-state`.

**Cost.** The older copy is archived, and not overwritten.
