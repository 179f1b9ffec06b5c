# N724: after drains and recoveries, a `leave` can stay unfinished and block `recover` (open)

**Found by.** The campaign, in 1 of 100,000 schedules (seed 971086661). It was not run on real daemons.

**Symptom.** In a small cluster with destroyed hosts, drains, splits and recoveries, a host's `leave` kept failing: its site had not recorded it. `recover` kept waiting for a silent machine, and 16 addresses stayed locked.

**Cause.** Not traced. The leaver had its site's newest epoch, which no longer listed it, but reported that the only voter had not answered. The other site had two gaps that name the leaver as a silent voter.

**Why it is open.** No fix was tried.

**Test.** `TestLeaveAmongDrainsAndRecoveriesFinishes` replays the seed as an expected failure.
