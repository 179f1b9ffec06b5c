# K27: some bad releases interrupt starts during each attempt

**Found.** The project's own notes recorded it. A failed upgrade could leave a node without a working daemon for 6 to 10 s.

**Cause.** Some faults show only after the takeover.

**Fix.** Partial. A wrong key, API server or `cniVersion` is now found before it.

**Still open.** One process at a time may own the state and the peer port. A release that works until it owns them, and then hangs, equals a good one up to the takeover, and a slow one until a timeout. A dry run on a copy of the state would narrow that class but not empty it, and was not built. A rollback to commit cc51cfe runs that release's agent, which has no dry run.

**Test.** `TestReleaseThatHangsOnlyOnTheNodeInterruptsNoStart` is the expected failure.

**Cost.** None.
