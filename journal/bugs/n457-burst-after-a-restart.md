# N457: a burst after a restart on saturated processors is refused

**Found by.** A model, in the preset `release-check`; see [the runs](../upgrade-under-load.md#runs).

**Symptom.** With 560 daemons on 10 shared cores, the first burst runs from 60 to 70 s, during a split and the upgrade from 4c224661. The cores had almost no idle time. 42 refusals were needless, and 260 took over 2 s, up to 4.5 s. Most said that the event loop was running late.

| Bursting hosts | Number | With a refusal |
|---|---|---|
| Upgraded before 58 s | 5 | 1 |
| Upgraded from 58 to 68 s | 15 | 11 |
| Upgraded later | 33 | 1 |

**Cause.** Not traced. It is a case of [K17](k17-refusals-under-overload.md), but the table shows that a recent restart matters more than the load alone. Our guess is that the handshakes, pulls and tables of change counts of all new links delay the first orders. The old executable is not needed: in a run with only the new one, all three hosts that refused starts of that burst had restarted during it. With 200 daemons and some idle time, no bursting host refused a start.

**Next.** Profile one such host during its first 5 s, and record when it first has a matchmaker.

**Test.** None. One restarted host among 50 simulated ones refused nothing in 18 runs, with 0.1% to 1.6% of a core each.
