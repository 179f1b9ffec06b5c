# An upgrade under load

**Problem.** Three runs of `release-check` with 1,800 daemons on 32 shared cores, which upgrade from 4c224661, never recovered. Hundreds of upgraded or rebooted daemons had no socket in time, and one fleet stayed at cluster version 4. Our guesses were a slow start of the daemon, and the change counts that version 4 relays to the fleet. Both costs are real, but the largest cause was in the testbed.

## The testbed kept the hosts down

Two figures did not fit. The median upgrade took 19 to 46 s, although a start needs about 50 ms of processor time: beside 30 busy loops on one core it took 1.3 to 1.7 s. And in the same run, 1,700 simultaneous reboots took a median of 7.7 s.

The slow starts began during partitions. Each start then killed the old process, and reloaded the whole nftables ruleset under one mutex. A reload took about 0.1 s, and 40 upgrades a second queued up. The next change of the partition waited in the same queue. In two histories, the heal at 74 s took **47 and 57 s**, and two later changes took 70 and 80 s. So the split lasted about four times as long as the preset states, while hundreds of hosts were down. Runs on several machines reload no rules at a start.

The firewall now reloads only rules that have changed, which is when a new host joins. `TestOnlyANewHostReloadsTheRulesOfAPartition` fails without that. The preset is unchanged. Earlier runs of it on one machine had the same fault; see [K17](bugs/k17-refusals-under-overload.md).

## Runs

All shared their cores with test suites, so only the verdicts are comparable. None failed a command, or any verdict but `refusal`. Every run missed `local_speed`. The first three used builds with cgo.

| Hosts, cores | From | To | Needless refusals | Slowest refusal, s | Agreement after each heal, s |
|---|---|---|---|---|---|
| 200, and the next run on the same 5 | 4c224661 | Before these changes | **912** | **7.3** | 6.6, 2.1, 3.6 |
| 120 | The same executable | Before these changes | **16** | **5.2** | **14.0**, 3.6, 3.1 |
| 200, 5 | 4c224661 | With one log entry per report | 0 | 1.6 | 2.3, 4.6, 2.1 |
| 560, 10 | 4c224661 | 50045f98 | **42** | **4.5** | 7.7, 6.6, 4.6 |
| 120, 5 | The same executable | 50045f98 | 0 | 1.2 | 2.1, 4.6, 4.0 |

Every refusal of over 2 s was in the first burst, on saturated cores. That is [N457](bugs/n457-burst-after-a-restart.md). The third and fifth runs repeat the first two, one at a time. They probably passed because of that spare processor time, and not because of a change. With 560 hosts an upgrade took a median of 0.7 s, and at most 3.3 s. The preset has not been repeated with 1,800.

## The start of a daemon

We extended the log of a real host of 4c224661 with 1,600 members, 8,000 scattered grants and 20,000 counts of peers. The figures are the processor time until the socket accepts, as the median of nine starts with `GOMAXPROCS=1`.

| Log | 4c224661 | Before | After |
|---|---|---|---|
| 50 counts an entry; 4c224661 logs them in batches | 43 ms | 49 ms | 47 ms |
| One count an entry, as this release wrote them | 61 ms | 62 ms | 47 ms |

The start on the original log of 200 hosts took about 22 ms. With one count an entry, decoding those entries was over half of the replay. A report now takes one entry, so a table of 1,800 counts is no longer 1,800 entries. The replay also decodes into the table itself, which alone gives the second row's gain. What remains is mostly the ring and the fixed cost, and a host cannot serve without either.

Without the timer slack for the runtime's monitor thread, the start beside 30 busy loops took 1.1 to 1.3 s. That gain was too small to move it behind the socket, where it would stop the world during requests.

## The cost of cluster version 4

Simulated: `tools/simulate-space -preset mass-failure -hosts 400`, seed 1, with only upgraded daemons. A temporary patch set the founding version and counted frames by kind.

| Per host and second | Version 5 | Version 4 before | Version 4 after |
|---|---|---|---|
| All frames | 11.9 | 26.0 | 23.6 |
| All bytes | 2,142 | 4,681 | 4,575 |
| Thousands of frames with change counts, whole run | 78 | 290 | 248 |
| Thousands of frames with polls, whole run | 14 | 54 | Not changed |

Each frame to the neighbors now takes the pending relayed and periodic counts along. No count leaves later than its old limit, and 4c224661 reads all fields of one report. The gain is a tenth of the frames. No start was refused; 497 were starved before and 974 after, and one seed cannot tell that from noise.

Not built:

- **Own counts only to the keepers, or relays only along the push tree.** Both would save more, but fewer hosts would know a count, which is a safety rule.
- **The 5 s delay of an export's count**, as at version 5. Waves can take longer than version 4's 0.3 s, so such relays are probably frequent. It is the same kind of rule.
- **No count back to the neighbor that sent it.** That would save bytes, but few frames.

A new neighbor still sends its whole table at version 4, so a fleet should not stay there after its upgrade.
