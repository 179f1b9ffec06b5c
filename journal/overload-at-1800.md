# Why 1,800 daemons on 32 cores refuse starts

**Problem.** `mass-failure --seed 9305` refused starts even in its calmest run, and `release-check` had never passed with 1,800 daemons. Neither had been traced.

All runs had their data in memory. Unless a table says otherwise, test suites shared the machine, at a lower priority and with a load that rose from run to run. So they show causes, and **prove no gain in refusals**. No completed run had a duplicate or a loss.

## It was no regression

`mass-failure --seed 9305`, alternately on an otherwise idle machine:

| | d25c0967 | 9bce0b70 |
|---|---|---|
| Refusals | 950; 4,580; 4,623 | 303; 267; 407 |
| Needless | 186; 1,811; 2,438 | 0; 0; 0 |
| Slowest refusal, s | 2.1; 3.8; 3.8 | 1.8; 1.8; 1.8 |
| CPU per daemon, % of a core | 0.80; 1.45; 1.45 | 0.66; 0.66; 0.70 |
| Frames per host and second | 19.3; 31.1; 30.6 | 17.3; 17.8; 17.6 |

The seed is harder than 9201. The [earlier failures](mass-failure.md#refusals-again-on-384e031f) were in runs whose processors waited 178 and 468 s for their host. CPU and frames still miss their targets of 0.6% and 15.

## Scans queued on one kernel mutex

`release-check --seed 9306` on 9bce0b70 had 109,147 refusals, of which **75,009 were needless**, and the slowest took 5.8 s. Thousands named the namespace scan. One upgraded host's first scan took about 9 s, during which it assigned none of its 198 free addresses.

After the final reboot, the kernel's stacks showed about 1,900 of the daemons' threads waiting in `rtnl_dump_ifinfo` and `rtnl_dumpit`. Every scan with a released address dumped the links, to find taps. With IPv6 it also dumped the addresses of all families at once. Both take the RTNL mutex, which all namespaces share. On saturated processors each waiter needs a turn of the scheduler before the next can run.

Real hosts do not share that mutex, so the size of this effect belongs to the testbed. But their scans also waited for every change of any interface.

| Option | Result |
|---|---|
| **Follow the announcements of links, and dump only while a tap may exist; dump each family separately (chosen)** | Exact, because the kernel reports lost announcements |
| Read the kinds from sysfs | It shows the namespace of the mount, which need not be the daemon's. |
| Let the first scan skip the guests | It changes a safety rule, and leaves the later scans in the queue. |
| No scans in the testbed | It would test less. |

The first version subscribed on every host. A netlink bind takes another global lock, on which a mass reboot then queued, so a namespace with only a loopback interface now subscribes to nothing. That shortcut helps only a testbed.

In a second run, of that first version, a sample during a mass reboot found no thread waiting for the RTNL mutex. In the full block, the commonest refusal that named the scan occurred 26 times instead of 347. The upgrade had 1,631 `not_ready` answers that named the scan, instead of 5,131. **That run still failed**, and we ended it before its verdicts. See [what remains](#what-remains).

## Resumed hosts

Every refusal of `mass-failure` was on a host that had been paused during its burst. It resumes with about 300 requests in its socket, without links, and suspended, so it needs exports. At the same moment 150 hosts boot and 150 resume. For about 2.5 s there are 500 to 1,700 runnable threads, and a daemon gets about 7% of a core: 100 ms until the deadline.

| Cause, from logs of each order | Change | Own gain |
|---|---|---|
| The daemon read all requests before its handshakes ended. Two first orders left after 0.75 and 0.96 s. | For 0.8 s after a pause, only 16 new connections await a reply. | The next table |
| Its two matchmakers had failed with it, and it dialed no other. | With urgent demand it dials four. | Simulated: 400 refusals, then 0 |
| A resuming matchmaker dropped the order, which still limited the next ones to 32 addresses. | Such a matchmaker sends no totals. An unanswered order to one without totals counts as lost. | Simulated with 190 ms per hop: served after 1.32 s, then under 0.76 s |
| 42 starts that had an address failed with `storage_failed`, because they had waited for a processor until their sync's deadline. | A request that has waited for nothing else gets 0.9 s for its sync. | A unit test only |

Runs on a shared machine differ more than these changes do. So three runs with 1,800 daemons chose each daemon's limit by its process ID. All had the other three changes.

| Limit lasts, s | Resumed hosts with a burst | Of those, with a refusal | Refusals per host | Mean time to the first order, s |
|---|---|---|---|---|
| 0 | 25 | 18 | 73 | 0.46 |
| 0.4 | 23 | 18 | 86 | 0.32 |
| 0.8 | 18 | 9 | 55 | 0.31 |

The order leaves earlier, but the difference in refusals is within the noise. The limit's cost is that any request can wait 0.8 s behind 16 slow ones, after a pause of 1.8 s or more. That breaks the promise of 10 ms for an unproven gain, so **we removed the limit**; commit 1982829e has it.

| Refusals, all four changes | 9bce0b70 | After |
|---|---|---|
| 450 daemons on 8 shared cores, seeds 9305 and 9311, alternately | 432; 129 | **474; 478** |
| 1,800 daemons, seed 9305, not alternately; without the last change | 1,060 | 177, and those 42 |

## After the changes

One run each of 3f554ea0, on the otherwise idle machine of the first table. Its host was busy, so neither compares with that table. Neither had a duplicate or a loss.

| | `mass-failure`, 9305 | `release-check`, 9306 |
|---|---|---|
| The processors waited for their host, s | 411 | 2,204 |
| Refusals | 1,073 | 126,860 |
| Needless | 0 | **14,795** |
| Slowest refusal, s | 1.7 | **11.1** |
| Slowest agreement after a heal, s | 1.3 | **59.6** |
| Failed verdicts | None | **`refusal`, `convergence`, `space_return`, `daemon_health`** |

`mass-failure` starved 2.2% of its starts instead of 3.1% to 3.6%, but refused more. Together with the runs of 450 daemons, that leaves open whether the changes for resumed hosts cost refusals elsewhere. An order that counts as lost can be filled after all, which doubles the exports; one traced host did that.

## The changes for resumed hosts lost

`mass-failure --seed 9305`, alternately on an otherwise idle machine. Neither build has the limit on connections.

| | Without commit 0dbf0739 | With it: 40fa8bac |
|---|---|---|
| Refusals | 1,504; 267; 293 | 1,449; 1,183; 4,219 |
| Needless | 31; 0; 0 | 2; 0; 2,661 |
| Starved on hosts without a fault, % | 0.15; 0.06; 0.05 | 0.34; 0.18; 0.39 |
| CPU per daemon, % of a core | 0.72; 0.64; 0.66 | 0.74; 0.71; 0.91 |
| Steal time, % | 0.03; 0.05; 0.05 | 0.84; 0.27; 0.13 |

The steal time favours the first column a little. But no comparison on real daemons showed a gain, so **we removed that commit**, with its four matchmakers and its lost orders. Its two cases stay open as [N472](bugs/n472-resumed-host-waits-for-its-matchmakers.md). Our wrong guess was that a simulator without contention for processors could judge a change for a saturated machine.

## What remains

[A later design](first-grant-after-a-pause.md) addresses the first two.

- **Exports run in series.** In four traced hosts a quorum write took up to 650 ms. A matchmaker exports the first collected part at once, and the rest waits for that write, or is dropped after 500 ms as stalled. So 250 addresses arrive about a second after the order. Concurrent batches would save one write, but a split would then lock more addresses. That is the next thing to build.
- **A resumed host is short of processor time itself.** It used about 150 ms for its 300 requests. A quarter was page faults, and about as much was garbage collection; the two overlap. The profiles of matchmakers and of the whole fleet are flat, with TLS handshakes at 6% and 11%.
- **The upgrade saturates the machine.** The daemons of 4c224661 leave under 5% idle in the warm-up, before any is upgraded. From 50 to 95 s about 2,000 threads are runnable. Restarted hosts then refuse most: [N457](bugs/n457-burst-after-a-restart.md).
- **Filling the block saturates it again.** From 239 s the second run had no idle time. `block add` did not finish in 40 s, and two leaves found no quorum. The ring grew by 2,000 to 5,000 ranges a second, which every daemon merges. With a /14, a lasting shortage cost only 13 frames per host and second, and almost no flood. So we suspect the records rather than the retries, but took no profile of that phase.

**Not built: waiting longer than 1.5 s while a grant is on its way.** It would turn most of these refusals into late starts. But a split at that moment would make the refusal break the limit of 2 s.
