# N420: a fallback displaced a previous pod that still ran

**Found by.** CI, in one run of `TestWrongKeyStaysRefusedAfterThePreviousDaemonEnds` with `-race`.

**Symptom.** A wrong key had halted the rollout, and the old daemon was killed. The new pod started its fallback, which reached no peer, although the old pod was about to restart its daemon.

**Cause.** The fallback waited 3 s from the daemon's last answer. The old pod saw the daemon's exit only after about 3 s, and then released the lock for its restart delay of 1 s.

**Fix.** The 3 s begin when the new pod first finds the lock free.

**Test.** `TestFallbackLeavesThePreviousPodItsRestartDelay`.

**Cost.** A fallback starts later by 250 ms and the time that the previous daemon needs to exit.
