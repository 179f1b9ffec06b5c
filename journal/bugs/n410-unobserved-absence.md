# N410: collection counted a pause as a container's absence

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the first trigger too, and the fix of K6 had caused the second.

**Symptom.** A daemon was paused for over 12 times `gc-min-age`, or a rebooted host stayed unconfirmed for that long. The next collection freed an allocation whose container had been gone for a second, or had been refused all that time.

**Cause.** The absence ran from the last run that had seen the container, or from the daemon's start.

**Fix.** It starts at the first run that finds the container missing. Each later run adds at most two intervals and 5 s. It starts again while the host refuses its saved allocations.

**Tests.** `TestPauseOfTheDaemonIsNoAbsence`, `TestTimeInWhichTheHostRefusesAReturningContainerIsNoAbsence`, and the tester's script. Several older tests advanced the clock by an hour in one step, which is this bug. They now collect once a minute, with the same limits.

**Cost.** Such a leak lasts up to one `gc-interval` longer.
