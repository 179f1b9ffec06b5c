# N443: a rebooted daemon on a saturated machine served its peers before it opened its socket

**Found by.** `mass-failure` with 1,800 daemons on 32 cores. `daemon_health` failed in 5 of 6 runs, and in 0 of 3 on 4c224661. Rebooted daemons had no socket after 40 s.

**Wrong guess.** A start makes about 45% more system calls than on 4c224661, mostly to check the data directory's mounts. But opening the directory took only 4 of the 61 ms of CPU time that a rebooted daemon used in its first 3.5 s. The replay took 4 ms, and all of the start's own work 16 ms.

**Cause.** The transport started before the runtimes and the socket, as on 4c224661. Handshakes, pulls and pushes then competed with the rest of the start. A daemon on such a machine gets about 13 ms of CPU time a second. With one Go processor, a system call whose thread is descheduled loses that processor, and its goroutine queues behind all peer work. That work grows with the fleet. We infer that the later release only moved the threshold; the failure itself was not reproduced with 400 daemons.

**Fix.** The transport accepts and dials nothing until the socket exists. The verification's clock counts that time as a stall, so a slow start does not shorten the wait for witnesses.

| 33 reboots in `mass-failure`, 400 daemons on 6 cores, one run each | Before | After, with the [fewer wake-ups](../wake-ups.md) |
|---|---|---|
| From the kill to the first answer, median; slowest | 3.5 s; 4.3 s | 1.4 s; 3.5 s |
| From the open data directory to the socket | 1.1 s; 1.6 s | 0.4 s; 1.0 s |

Two later runs, with other changes and other load on the machine, had medians of 3.0 and 1.5 s to the first answer.

**Tests.** `TestPeersGetNoProcessorTimeBeforeTheSocketExists`, and `TestSlowStartDoesNotUseUpTheWaitForWitnesses` with the mutation `start-uses-up-witness-timeout`.
