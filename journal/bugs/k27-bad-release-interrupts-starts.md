# K27: some bad releases interrupt starts during each attempt

**Found.** The project's own notes recorded it. A failed upgrade could leave a node without a working daemon for 6 to 10 s.

**Cause.** Some faults show only after the takeover.

**Fix.** Partial. A wrong key, API server or `cniVersion` is now found before it.

**Still open, and no fix is possible.** Two processes that own one state could give out one address twice, so the old daemon must stop before the new one owns it. A release can behave like a good one in every check, also on a copy of the state, and hang once it owns the real state and port. From then on it equals a slow good release until a timeout, and no daemon serves meanwhile. A timeout below the 2 s of an ADD would halt good rollouts on busy nodes. A rollback to commit cc51cfe runs that release's agent, which has no dry run.

**Test.** `TestReleaseThatHangsOnlyOnTheNodeInterruptsNoStart` is the expected failure.

**Cost.** None.
