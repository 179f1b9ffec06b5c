# N457: a burst after a restart on saturated processors is refused

**Found by.** A model, in the preset `release-check`; see [the runs](../upgrade-under-load.md#runs).

**Symptom.** With 560 daemons on 10 shared cores, the first burst runs from 60 to 70 s, during a split and the upgrade from 4c224661. The cores had almost no idle time. 42 refusals were needless, and 260 took over 2 s, up to 4.5 s. Most said that the event loop was running late.

| Bursting hosts | Number | With a refusal |
|---|---|---|
| Upgraded before 58 s | 5 | 1 |
| Upgraded from 58 to 68 s | 15 | 11 |
| Upgraded later | 33 | 1 |

**Causes.** [Traced](../overload-at-1800.md) with 1,800 daemons, and in the simulator.

1. Fixed: the first scan waited for the kernel's RTNL mutex, behind the scans of all other daemons.
2. Fixed: the order waits behind the handshakes of all of the host's links. With 1% of a core, a simulated host began 11 dials in its first second, and its first message reached a matchmaker after 0.96 s. A host that has not restarted serves the same burst with 0.1%.

**Tried.** Treating a restart like the end of a pause, which dials the matchmakers first, served that burst with 1% of a core, but not with 0.5%. Every restarted host would then offer no space for 2.5 s, so it was not kept.

A restarted host now [orders without a link](../first-grant-after-a-pause.md). We also tried to dial no gossip link for 1.4 s while its starts wait. With 1% of a core, 2 of 12 simulated seeds then had refusals instead of 6, and with 0.5% all 12 still did. Real daemons were not measured, so that was not kept.

**Fix of the second cause.** The handshakes still come first, but the time that they take [no longer counts toward the deadline](../starved-deadline.md). With 0.5% of a core, all starts of the simulated burst are served, after about 4 s. The host also takes only the time in which it has run as proof that it reaches no peer.

**Tests.** `TestScanDumpsLinksOnlyWhileATapMayExist`. `TestBurstAfterARestartOnSaturatedHostsIsServed` had 100 refusals before.
