# N393: a donor that was restored at once was confirmed before its grant had spread (narrowed)

**Found by.** The campaign, on seed 682027059 at commit 5b790bc. A model read the trace.

**Symptom.** `a-1` granted two addresses to `a-3`, and lost power 2 ms later. An earlier image of it started after 1 s, and was confirmed 64 ms later. It adopted one of those addresses again, which a container on `a-8` held by then. No link was cut.

**Cause.** The grant went only to its recipient: the donor's next push was still due. The recipient's own push took 0.8 s to get one hop further, because the tree had to route around the donor. The witnesses were former neighbors that had heard nothing. That seed runs cluster version 2. Version 4 had the same gap, because the change count followed a grant by 20 to 250 ms.

**Fix.** A donor tells every neighbor of a transfer behind the same sync as the recipient. From version 4 it sends its count. Below, it pushes the records, also on lazy links. Both frames existed, and older releases accept them.

| Restores just after a grant that served from the old image | Before | After |
|---|---|---|
| Simulated, 7 to 40 hosts, downtime of 0 or 1 s | 606 of 4,000 | 0 of 4,000 |
| Ten real daemons, with peers of this release, a80d4a5 or cc51cfe | 7 of 15, each with a duplicate | 0 of 15 |

**Failed attempts.** The first versions sent one report per grant, which prolonged the overload of [K28](k28-lasting-overload.md). The transfers of all queued events now share one.

| Reports | Simulated seeds of 2,560 with a refusal after the load |
|---|---|
| None | 3 |
| One before each grant | 10 of the first 640 |
| One after each grant | 16 |
| One after the queued events | 2 |

**Second fix.** The reports can be lost while the grant arrives: power fails between the two, the donor's event loop is late, or the network drops them. So a machine that has been up for under 10 s is confirmed no sooner than 1 s after the daemon's start. With every report dropped, 0 of 240 simulated images served, against 64 of 100. In a fleet with [slow waves](../boot-round.md#slow-waves) it also waits for an uptime of 5 s.

**What remains, and why.** Gossip may take longer than the downtime and that wait. A slow recipient looks like a dead one, for which no start may wait. [A boot round](../boot-round.md) does not change that. Among 16,000 daemons, [some hosts lacked a record after 5 s](../record-spread-at-16000-hosts.md#the-wait-after-a-fast-boot) during a mass join and a mass failure. That remainder is [N462](n462-image-confirmed-while-waves-are-late.md).

**Tests.** `TestImageThatLacksATransferIsStaleBeforeGossipHasSpreadIt`, `TestImageThatLacksATransferIsStaleAlthoughNoNeighborGotItsCount`, `TestPowerLossDuringATransferNeverLooksLikeARestore`, `TestNoRebootBesideRunningPeersRefusesAStart`, two mutations, and the rule `send_count_with_transfer` of the model.

**Cost.** Up to one small frame per neighbor for each transfer.
