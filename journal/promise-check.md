# The independent promise check

A model that wrote neither the product nor the testbed listed the promises, recorded the clients' histories under faults, and checked each history twice: with the testbed, and with a throwaway Python checker that shares no code with it. Both report a duplicate and a loss that were planted in a history. The promises come from the project's goals, the README and the pages on safety, storage, space, membership and the API. The last commit checked was 442f889 for traces and 082df16 for the API; the run on 12 machines used 4c152cb.

No run had a duplicate or a lost allocation. Promise 4 fails while fsync takes about a second, and the latency target is missed under faults.

## Promises

| Promise | Check | Result |
|---|---|---|
| Uniqueness | Overlap of holdings, in every history | Holds |
| Durability | Listings after each restart and power loss; repeated allocations | Holds |
| Local speed, even when cut off | Latency from scheduled arrival | An isolated host answered 16 of 16 starts within 9 ms. The fleet target is **missed** under faults. |
| A refusal takes under 2 s and is never needless | Durations; samples of free counts | Holds with fsync under 35 ms. **Fails** with fsync near 1 s. |
| No address is invented or reserved | Block bounds; the final owner of each held address | Holds |
| Convergence within 30 s | Digests after each heal; final rings | Holds. One heal took up to 4.8 s under load, against a target of 3 s. |
| No rule depends on a clock | Two sites' clocks moved by a day, in opposite directions | Holds |
| Space returns within 30 s of evidence, also in a split | Final ring; 87 departures on 12 machines | All returned; at most 15.8 s for the 36 timed. 36 and 39 s with slow fsync. |
| One host can use the whole block | `drain` | Three hosts in turn got all 1,021 addresses |
| The cluster outlives its seeds; a site can join in a split | `seeds`, `newsite` | Holds |
| The mirror replaces a wiped or restored data directory | `disk` | Holds |
| Without a mirror, such a host takes a new identity and nothing is reissued | `diskloss` | Holds. A repeated allocation then gets a new address. |
| Paths, fields, status codes and exit codes | curl and the CLI | As documented. `recover`, `adopt-state` and `reset` were not run. |
| Before `init`, or with another key or block: `not_ready` with the cause | curl | Holds, in 1.2 s |
| A live host cannot be declared destroyed; `leave` refuses with allocations | CLI | Holds |
| Connections and bodies are limited | Floods against one test daemon | One fault, fixed |

Left to the test suite: corrupt files, full disks, cloned directories, recovery, conflict alarms, the container runtimes, migration, a 24-hour split and the performance targets.

## Twelve machines

120 daemons on 12 two-core machines in three sites, with emulated round trips of 30, 55 and 80 ms. The block was 70% full. 74 hosts left and 74 joined in 180 s. One run.

| Seconds | Fault |
|---|---|
| 20-38 | All sites split; site c loses power during the split |
| 42-145 | Site b's clocks are a day ahead, and site c's a day behind |
| 46-65 | A one-way split, then a and c reach each other only through b |
| 67-79 | Site b is paused |
| 82-97 | A cut through site a flaps three times |
| 106, 116 | Site b loses power during a burst of 14 × 500 starts in 4 s, and again |
| 128 | Every machine loses power |
| About 170 | One machine is destroyed |

Power loss drops unsynced writes. There were 218 daemon reboots, 0 duplicates among 62,798 addresses, 0 losses in 133,223 checks and 0 refusals. The second checker agrees with no allowance for clock skew; 5,274 reuses were on another host. The destroyed machine's last 20 s or so were not recorded.

27% of the starts in the worst window were late (655 of 2,419; p99 416 ms), and 223 waited for a peer. That window holds the end of the burst and site b's reboots. The cause was not isolated.

## Hard traces

3 to 40 hosts on a /22 to a /26, for about 55 s. Except in `drain` and `foreign`, the offered load fills 50% to 90% of the block, containers live 5 s on average, and half of the starts go to one host that changes every 3 s.

| Trace | Faults |
|---|---|
| `drain` | Three hosts in turn take and release every address |
| `pair` | Two hosts are cut off together, and one is destroyed |
| `foreign` | A host that reaches only other sites takes 69% of the block |
| `newsite` | A new site joins on both sides of a split |
| `seeds` | All nine founders are replaced, through a split |
| `flap` | Random two-way, one-way and partial splits of 0.2 to 4 s |
| `disk`, `diskloss` | Wipes and restores with kills and pauses; in `diskloss`, followed by reboots |
| `tiny`, `chaos` | Flapping with kills, pauses and reboots, on 3 and 17 hosts |

| Conditions | Runs | Slowest fsync | Slowest refusal | Needless refusals | Failed runs |
|---|---|---|---|---|---|
| Shared disk, load average 160 to 300 | 10 | 0.85 to 2.2 s | 3.93 s | 81 | 8 |
| One idle two-core machine each | 11 | 25 ms | 1.96 s | 0 | 0 |
| tmpfs, load average 55 to 100 | 20 | 34 ms | 1.58 s | 0 | 0 |

The later rows used later builds and faster disks. They do not show that the failures of the first are fixed.

## Faults

**Open: late and needless refusals on a stalled machine.** A grant needs an fsync on the donor, and an export more on the voters, so near 1 s each they outlast the request's deadline. Replies then also came later than 2 s; disk and CPU starvation were not separated. In `foreign`, all 25 refusals fell in a period with fsyncs of up to 1.3 s.

**Open: `leave` reports a missing quorum when the voters are only slow.** In `seeds`, the median fsync was 0.36 to 0.54 s for 34 s. Two hosts could not leave with all links up, and the message suggested `ringlet recover`. They kept their space. Rounds completed as the disk recovered.

**Fixed: request bodies could exhaust memory.** 57 unfinished 8 MB bodies on the local socket took a daemon to 520 MB, because only the size of each was limited. With 082df16, 100 of them take it to 66 MB.

3,500 to 6,000 idle, half-open or garbage connections to the peer and metrics ports left the daemon under 23 MB and failed no allocation. 6,000 idle connections to the local socket exceed its documented limit, and new callers are refused until some close. Only the socket's owner can do that.

## False alarms

- The second checker reported 7 duplicates. Each was a release sent in the microsecond of its allocation's reply, which floating-point sums had reordered. It now adds integers.
- It reported a changed address after a restore and a reboot, because it dated the loss of state from the next status reply and not from the reboot.
- It reported different final rings in five runs. Hosts return fragments for 15 s after the last release, and the testbed reads the rings as soon as one digest has been common. With 20 idle seconds appended, the same five traces end with identical rings.

## The testbed's three corrections

See [the testbed's journal](testbed.md#what-the-checker-got-wrong). None touches the uniqueness check.

| Correction | As strict as before? |
|---|---|
| A donor that was empty in between | Yes. The old bound was no proof. Both trust the daemon's `free_count`, so space that a daemon wrongly withholds from that count is invisible; `drain` covers that case. |
| A wipe during an unfinished reboot | Nearly. It also excuses the short time between the creation of the mirror and the first `serving` reply. |
| A suspended host in a split site | No. The refusal promise exempts the category, but one unreachable member of the site is enough for the excuse, because the history does not name the voters. A host that fails to rejoin on the majority side of a cut would pass until the heal. |

Two other gaps: after a wipe under a running daemon, a later reboot is excused even if the daemon had long since repaired its directory; and a host whose `leave` failed counts as down until its next start, so its refusals go unchecked. The second checker has no such gap for wipes: it excuses a loss only if the identity changed.

## The final check

Another model, which wrote none of the code, checked commit 7395e7d. Each column is one run of 1,800 daemons on virtual machines, with the same three sites and emulated round trips as above. Their traffic is tunnelled, and their processors may differ in speed by a factor of 2. Neither run had a duplicate or a loss. Both **missed** the target of 0.1% late starts.

| | 100 four-core machines | 800 one-core machines |
|---|---|---|
| Load | Seed 71, 70% full, 180 s, 200 × 500 starts in 4 s, 15 departures | Seed 72, 20% full, 40 s, 1 departure |
| Faults | Those of the twelve machines; one machine destroyed at about 150 s | A split of all sites; power loss on 6 machines |
| Daemon reboots | 2,306 | 12 |
| Duplicates | 0 among 929,136 | 0 among 240,251 |
| Losses | 0 in 1,781,329 checks | 0 in 211,328 checks |
| Refusals | 2, after a reboot; none needless; slowest 1.83 s | 0 |
| Leaked addresses | 0 | 0 |
| Latency p50, p99, p99.9 | 1.6, 26, 327 ms | 1.5, 5.6, 11.6 ms |
| Bare fdatasync p99, p99.9 | 6.7, 22 ms | 3.3, 6.3 ms |
| Late starts | **2.80%** of 172,981; **3.62%** in the burst | **0.15%** of 26,796 |
| Worst 10 s window | **10 of 10**, around the power loss on every machine | **0.27%** |
| Waited for a peer | 0.19%; none on the bursting hosts in the burst | None |
| Cold start | 3.9 s | 23.1 s |
| Convergence after a heal (target 3 s, limit 30 s) | 1.4, **11.4** and **3.4** s | **19.6** s |

On 100 machines, 46,085 starts whose own daemon was down or paused are excluded from the latency figures. Site b was paused for 12 s from 2 s into the slowest heal. Two more heals showed no common digest in the 2 s before the next partition.

The run on 800 machines was cut from a planned 60 s for lack of time. Its cold start and heal do not measure the product alone: the command that launched the daemons returned 30 s after the scheduled `init`, and the split took 14 s to apply and 25 s to remove. That also delayed the power loss until after the load, so it tested only a reboot without writes in flight.

The ten hard traces passed both checkers with a new seed, on tmpfs, four at a time: 896 refusals, none needless, the slowest in 1.51 s. The two open faults under slow fsync were not retested.

### One loss reported by the second checker

On 100 machines it reported one lost address. The container's release was scheduled at 127.31 s and queued behind its allocation, which was answered at 127.63 s, as the machine lost power. The history has the release at its scheduled time, with an unknown outcome. The checker sorted it before the allocation's reply and so ignored it. An address may be absent after a release of unknown outcome. The correction reorders that one record, and the history then passes. The history of 800 machines passes without it.

### The simulated operator

On 7395e7d the campaign failed 1,980 of 605,806 schedules; each of 99 machines stopped at its twentieth failure. All were the same liveness report, and none was a safety violation. That commit made the simulated operator keep every `recover` call without a reply. A call whose daemon has crashed never gets one, so the cluster never counted as healthy.

Dropping only the calls made before the heal left 2 failures in about 450,000 schedules (seeds 2106552 and 2393340). aff4d70 drops a call once its daemon can no longer reply; with it these two seeds pass, as do 2000007, 2000406 and the original 2487029.

The check is as strict as before. The safety checks, the limit on operator visits and the conditions on stranded space and quorums are unchanged, and the newest `recover` must still succeed. The operator now also repeats `recover` after an overlapping call has failed, so the campaign does not show that one successful call suffices when calls overlap. The message "a domain has no quorum" is misleading: it is also printed for an unfinished `recover`.

## The release check of cluster version 2

A third model, which had written none of the code, checked the fleet at full size. It wrote its own trace generator and its own second checker, both throwaway. That checker reports a planted duplicate, and its counts equal the testbed's on a rehearsal. After the first run it fixed two faults in the product itself, so the check of those fixes is not independent.

### Promises added since the last check

| Promise | Check |
|---|---|
| A fleet upgrades host by host, and mixed versions grant to each other | The trace starts on 4aa8a3e; a burst, a split and a power loss fall into the upgrade |
| A fleet recovers from a power loss by itself | Every machine loses power at once |
| A failed disk refuses within 2 s, loses nothing, and recovers without a restart | `fsfreeze` for 12 s |
| Evidence returns the space | The fence hook reports two machines of 50 hosts |
| A new block ends refusals; nothing is allocated from a reservation | `block add`, `reserve` and `enable-ipv6` on a full block |
| `ringlet check` passes within 30 s of a heal | Run on one host after the heals |

Not checked here: IPv6 addresses in replies, static reservations, `recover`, clones, restored disks, key rotation and the container runtimes.

### Method

1,800 daemons on 36 eight-core virtual machines, so 0.16 core each, in sites of 18, 12 and 6 machines with emulated round trips of 30, 55 and 80 ms. Traffic is tunnelled on the same cores. The block is a /12.

| Seconds | Load |
|---|---|
| 0-45 | 4aa8a3e fills 78% of the block; then 40,000 starts a minute with releases |
| 50-98 | Every host is upgraded, then the cluster version is raised |
| 60-70, 115-125 | 200 hosts start 500 containers each; the first set ends at 86-96 s |
| 138-222 | The block reaches 95%. From 150 s, 1,000 starts a second hit a fifth of the hosts, which changes every 10 s. |
| 222-262 | Demand rises to 108%; `block add` at 245 s, then a reservation and IPv6 |
| 100-258 | 12 hosts leave or are destroyed, and 12 join |
| 74-84, 176-186, 210-220, from 280 | No load |

### First run: 6b991cb, seed 918273

The fault schedule slipped, because a slow step delays all later ones. The faults meant for the second burst's peak came at 133 s, and the pause lasted only 3 s.

| Seconds | Fault |
|---|---|
| 57-74 | All sites split; 3 machines lose power at 64 s |
| 133 | 2 disks freeze for 12 s, 3 machines pause, 3 lose power, and 2 are destroyed; evidence at 138 s |
| 175, 187 | Site c loses power twice, the second time in a split of 2 s |
| 190-210 | A one-way split, then a cut through site a |
| 264 | Every machine loses power |

There were 0 duplicates among 1,431,521 addresses, and 0 losses in 3,571,333 checks after 2,599 reboots. **Refusal and convergence failed.** The old daemons refused nothing. Seven histories lack their last records, because they were copied too early.

**Fixed: a flood storm that did not end.** After the last power loss the idle fleet had no common digest for over 100 s, and a status request took a second. Within 25 s the median host had held 108,000 causal messages. A resumed testbed gives each daemon a new machine ID, so each of 1,700 hosts flooded its own request to update its row, and repeated it. A change of all IP addresses, which the manual allows, does the same. The count exceeds what the cache of flood IDs held, and hosts counted messages that reached the limit of 64 hops, so we infer that forgotten floods circulated again.

- 3547e54 spreads those requests, and lets any request or poll replace them. Renaming 100 simulated hosts took 56,308 frames before, and takes under 15,793.
- d130787 recognizes duplicates by a window per origin, which never reports a routed flood as new.
- The first guess, polls for a split, was wrong: a simulated power loss of 1,800 hosts with unchanged IDs caused about 60 floods. The first test passed without the fix, because the simulator does not count held floods by type.

The testbed still changes the machine IDs, so that the second run is as hard.

**18,613 needless refusals, from 142 to 173 s.** The two thawed machines were saturated for 10 and 20 s: a status request took up to 3.6 s. Their hosts, and those that had rebooted, stayed suspended for up to 45 s. Meanwhile they could not donate, and they blocked the reclaim of the destroyed hosts' space until 176 and 181 s, so the rest of the block was full. Site a also decided no round from 151 to 171 s. Of 85 refusals over 2 s, the slowest 4.0 s, 80 were on these machines and 5 in the storm.

A profile of one resumed daemon shows why catching up is costly. In a ring of 80,000 ranges that changes 1,000 times a second, most leaves of 64 ranges differ after 12 s. Each new link then transfers most of the ring, and in both directions, because the peers cannot know that the returning host has nothing new. Pulls that take over 300 ms also run in parallel. This is not fixed.

**A false alarm.** Without an allowance for clock skew, the second checker found 534 overlaps of up to 23 ms, all between two machines. One constant offset per machine, at most 23 ms, removes them all. The testbed allows 100 ms.

### Second run: de5e0cb, seed 5550123

| Seconds | Fault |
|---|---|
| 57-74 | All sites split; 3 machines lose power at 64 s |
| 119-121, in the burst | 2 disks freeze for 12 s, 3 machines pause for 10 s, 3 lose power, and 2 are destroyed; evidence at 131 s |
| 156-176 | All sites split; site c loses power at 163 s |
| 190-210 | A one-way split, then a cut through site a |
| 264 | Every machine loses power |

In both runs one destroyed machine was removed, and its last 5 to 25 s are not recorded. The other lost power for good.

| Verdict | Result |
|---|---|
| Uniqueness | Pass: 0 duplicates among 1,422,017. The second checker agrees, with clock offsets of up to 20 ms. |
| Durability | Pass: 0 losses in 3,426,650 checks, after 2,298 reboots |
| Space return | Pass: no leak, and none of 113 departed hosts owns space |
| Convergence | Pass. A common digest took 2.0 s after the last heal. After the other two none was seen in time, but `ringlet check` passed within 13 and 11 s, and 28 s after the last power loss. The ring was still being defragmented at the end, at 132,000 ranges. |
| Local speed | **Missed**: 18.6% of the starts were late, and 95.9% in the window in which the block was full |
| Refusal | **Failed**: of 37,489 refusals, 2,754 were needless and 1,963 took over 2 s, at most 3.1 s. The old daemons refused nothing. |
| Daemon health | **Failed**: one host changed its identity |

The storm did not recur. Refusals ended 5 to 6 s after `block add` began, which itself took 1.5 s; in the first run they ended after 3 to 4 s.

| Needless refusals | Seconds | Where | Cause |
|---|---|---|---|
| 429 | 122-128 | Five healthy machines of site a, while ten machines were failing | Not found |
| 1,807 | 132-136 | The three machines that had just resumed, which also gave nearly all slow refusals | Most report an unresponsive event loop. These daemons had 10 s of changes and of requests to catch up on. |
| 518 | 140-154 | The thawed machines, then others as the block ran full | Not isolated |

**Open: rounds stall after a mass failure under load.** Sites a and b first suspended the destroyed hosts at 164 and 160 s, and retired them at 177 and 164 s. That is 46 and 33 s after the evidence, against a target of 11 s. Until then their space was unusable, so the block was effectively full from 150 s. The rounds finished only after the sites had split. The cost of catching up is therefore at most a part of the cause, also in the first run; the rest was not found.

**The changed identity** follows from the same stall. A `leave` at 141 s reported after 15 s that its site had not recorded it. The daemon finished leaving at 164 s. After the power loss the testbed, which knew only of the failure, started it again, and it joined as a new host, as the runbook says. It held no container. The checker was left as it is.

Not fixed, and not run again: the check does **not** pass on de5e0cb.

## The release check of cluster version 3

A fourth model, which wrote none of the product and changed none of it, ran the presets `release-check` and `lost-site` at full size. Its second checker is a new throwaway Python program that shares no code with the testbed. It reports a planted duplicate and a planted loss, and on a rehearsal with 36 daemons its counts equal the testbed's: 25,755 addresses and 51,049 checks.

### Promises

They come from the project's goals, the README, and the pages on safety, the address plan and the runbook.

| Promise or target | Check |
|---|---|
| Uniqueness | No two holdings of an address overlap. The second checker allows only one constant clock offset per machine. |
| Durability | Every held address is in its host's listing after each upgrade, after each power loss and at the end |
| Local speed | Share of starts without an address after 10 ms |
| A refusal takes under 2 s and is never needless | Durations. For each refusal, the second checker sums the least free count that each reachable host showed in the preceding 2 s. Unlike the testbed, it counts hosts that gave or received space meanwhile. |
| No address is invented, or allocated from a reservation | Block bounds, the times of `block add` and `reserve`, and the final owner of each held address |
| Convergence, and a passing `ringlet check`, within 30 s of a heal | Arrival times of ring records, digests, final rings, and the command itself |
| A fleet upgrades host by host from cc51cfe | Under load, through a burst, a split and a power loss |
| A fleet recovers from a power loss without an operator | Every machine loses power |
| A stalled disk refuses within 2 s, and recovers without a restart | `fsfreeze` for 12 s on two machines |
| Space returns within 6 s of the evidence and of the last blocker's return | The daemons' logs of member states, and the ring |
| A lost site's survivors keep allocating, and `recover` returns its space | `lost-site` |
| A daemon needs at most 40 MB | Each process's peak resident size, read every 3 s |

Not checked here: IPv6 addresses in replies, static reservations, clones, restored disks, clock jumps, key rotation, routes and the container runtimes.

### Method

Each run has 1,800 daemons on 36 eight-core virtual machines, in sites of 18, 12 and 6 machines with emulated round trips of 30, 55 and 80 ms. Traffic is tunnelled on the same cores, and the machines' processors may differ in speed by a factor of 2. Hosts are sampled every second, and the run settles for 42 s.

`release-check` has the load and the fault times of the second run above. Its power losses were real, and dropped unsynced writes: 3 machines at 64 s, 3 at 120 s, site c at 163 s, and all at 264 s. Each began up to 2 s late. Two disks froze at 119 s. The preset was easier than that run in one way, and could not measure one target:

- It stopped a machine's clients from 50 ms before a power loss until 3 s after the reboot, so no write was interrupted. Since 4e305d7, `--external-power-loss` keeps those requests.
- It has no load after a heal. The runs marked "no pause" use `--quiet-after-heal 0s`.

Three differences remain. Partitions are applied by the testbed's proxy, which lets TCP handshakes succeed and costs CPU time. A pause stops the daemons and delays their requests, but does not stop the machine. A destroyed machine's daemons are killed and cut off, so its history is complete.

### First run: 4e305d7, seed 770101, no pause

| Verdict | Result |
|---|---|
| Uniqueness | Pass: 0 duplicates among 1,441,168, with clock offsets of up to 21 ms |
| Durability | Pass: 0 losses in 3,342,032 checks, after 2,299 reboots and 1,788 upgrades |
| Space return, daemon health | Pass |
| Convergence | Pass: 0.87, 0.58 and 1.03 s under load |
| Refusal | **Failed**: 76 of 33,365 took over 2 s, at most 2.74 s. The testbed proved none needless. |
| `ringlet check` | **Failed** once in five calls, on the idle and healthy fleet |
| Local speed | **Missed**: 13.3% late, and 96.4% in the window in which the block was full |
| Evidence to reclaim | **Missed**: 6.9 and 7.2 s for the two destroyed machines |
| Peak memory | **Missed**: 52 MB; 34 MB in the mass failure |

The mass failure caused no refusal for lack of space, and none on a machine without a fault.

**Slow refusals.** 67 followed the power loss of every machine, and 9 came from one host while the block was full. The machines were about 90% busy, and the daemon's own deadline of 1.8 s left too little for scheduling delays. After the power loss, 21 hosts each rejected 300 to 1,041 links as over capacity; the median host rejected none. They used three times the CPU time of the others, took up to 3.1 s for a status request, and were 19 of the 25 daemons that then had over 40 MB. We infer that they were the first to start, so that every other host's search for a neighbor ended on them.

**A false alarm of `ringlet check`.** It printed "3,893 more suspected", named no duplicate, and exited with 1. An address that moves between two hosts' reports is a suspect, which later passes clear. Suspects beyond the limit were never examined, and counted as findings. The check now [confirms them too](fleet-check.md).

The product's authors then changed three things: `check` confirms the suspects beyond its limit (f5ff7ba), a request's waits end earlier (974b4f0), and only two inbound handshakes compute at a time (3114ede).

### Second and third runs: 7d88f77

The testbed used to poll every daemon's digest each 20 ms after a heal, and after a resume. We guessed that this caused the late starts after a heal, and e4f9f01 slowed it. The guess was mostly wrong: 21%, 6.1% and 16.5% became 12.5%, 2.9% and 15.0%. Because the change lightens a test that had failed, the third run kept the old polling. Both ran at once, on separate machines.

| | Seed 4410927, no pause | Seed 8263311, old polling |
|---|---|---|
| Duplicates | 0 among 1,442,609 | 0 among 1,354,956 |
| Largest clock offset needed | 9 ms | 38 ms |
| Losses | 0 in 3,369,151 checks; 2,300 reboots | 0 in 3,251,036 checks; 2,301 reboots |
| Leaked, invented or reserved addresses; crashes; changed identities | 0 | 0 |
| Refusals | 33,815 | 82,072 |
| Refusals over 2 s | **1, of 2.04 s** | **7, at most 2.48 s** |
| Proven needless while demand exceeded the block, before the last power loss | 0 | 0 |
| Proven needless after the last power loss | 0 | **40** |
| Refusals in the mass failure: frozen disks, rebooting hosts, all others | 4,398, 92, 0 | 3,187, 90, 0 |
| Earlier records reached every host after the three heals | 0.74, 0.44, **1.01** s | **1.11**, 0.57, 0.90 s |
| `ringlet check` passed after the heals at 176 and 210 s | Within 7.3 and 10.0 s | Within 7.4 and 7.4 s |
| After the last power loss: `check` passed; one digest on all hosts | Within 23 s; 33 s | Within 27 s; 37 s |
| Late starts: all; worst 10 s | **12.0%; 97.7%** | **22.2%; 99.95%** |
| Late starts in the second before and after each heal | **0.6, 12.5%; 0.6, 2.9%; 1.1, 15.0%** | No load after a heal |
| Evidence to reclaim of the destroyed machines, sites a and b | **6.4**, 5.6 s | **6.1**, **7.5** s |
| The same, from when the site's last rebooted host served | 3.4, 3.7 s | 2.7, 5.6 s |
| Evidence to reclaim of single hosts | 3.8 to 4.8 s; **8.9** s on the full block | 3.4 to **7.0** s; **12.8** s on the full block |
| Peak memory: mass failure; full block; after the last power loss | 34, **42**, **56** MB | 32, **45**, **59** MB |
| Ranges at the end | 148,625 | 166,900 |
| `block add` on the full block | 3.9 s | **Unfinished after 21 s**; 19.7 s when repeated after the power loss |

Bold figures miss a promise or a target. All eight calls of `ringlet check` passed. The digests still changed at the end of both runs, but all of the 439 and 350 rings that were read had the same owners.

**The refusal promise fails in both runs.** Five of the eight slow refusals came while the block was full, and three after the last power loss. The hosts that reject many links remain: one rejected 1,330, and 54 of the 64 daemons over 40 MB had rejected over 100.

**Were the other refusals needless?** The testbed filed 23,880 and 71,940 under "without a proven donor". Nearly all came between 241 s and the arrival of the new block, or the power loss. For 57% and 43% of the refusals for lack of space, some reachable host had shown a free address in each sample of the preceding 2 s, so the strict definition may hold for some. But such addresses never numbered over 70 in the whole fleet, against about 3,000 refusals a second. The block was full, and we judge these refusals necessary. Two groups were avoidable:

- In the third run, 355 starts were refused for lack of space from 272 to 282 s, while the reachable free addresses rose from 0 to 2,196. The 40 proven ones are among them. Most report an unresponsive event loop.
- A rebooted host refuses until it has compared its state with its peers. That refused 823 and 887 starts when site c rebooted in a split, and 4,622 and 5,657 when all hosts did. The manual allows 5 s for this. From reboot to serving took a median of 5.7 and 6.4 s, and at most 9.0 and 16.4 s.

**`block add` can wait 20 s for a dead host.** This cost about 48,000 refusals. `reserve` and `enable-ipv6` succeeded meanwhile, so rounds worked. The command first lists the reachable hosts, and then waits up to 20 s for each to inspect its network. A host was destroyed 3 s after the command began; we infer that this fell between the two steps.

### A lost site: 7d88f77, seed 6019473

285 of site c's 300 hosts are destroyed at 40 s, and `recover` starts at 50 s. From 35 to 91 s, a host of another site departs and one joins every 5 s, which is 14 times the stated rate. From 80 s, demand rises to 90% of the block. A rehearsal with 240 daemons and a departure every 10 s passed: `recover` took 12 s, and nothing was refused. At full size the preset **failed twice**. The first trace began 52 s late, because of the slow `init` below, so the figures are from the second, which began 4 s late.

| Verdict | Result |
|---|---|
| Uniqueness | Pass: 0 duplicates among 1,037,388; in the first attempt, 0 among 1,001,028 |
| Durability | Pass: 0 losses in 878,995 checks |
| Convergence | Pass |
| The space returns | **Failed**: `recover` closed the site at 65 s, but had not finished at 90 s, when the testbed ended it. 175,872 addresses stayed locked. |
| Refusal | **Failed**: 67,606, from 102 s, when the rest of the block was full. The slowest took 1.84 s. The testbed proves all needless, because ten survivors had 1,770 free addresses throughout; we did not find why no host obtained them. |
| Survivors | The 15 survivors allocated 3,391 addresses after the loss, and refused nothing for 62 s. Five then refused 356 starts. |
| Daemon health | **Failed**: the command failed, so the checker does not excuse the survivors' new identities |
| Peak memory | 36 MB |

The testbed's own `space_return` verdict passed, because it excuses a site without a quorum. Only the failed command shows that the space did not return.

**Departures keep `recover` from finishing.** Each step polls the fleet and then reads the inventory, which takes about 5 s at this size. A host that answers the poll and departs before the inventory is read counts as a running host that the inventory lacks, and the step is repeated. That happened for each of the eight departures during the command. The testbed allows a command 40 s, and `recover` itself allows 2 minutes, so it might have finished once the departures ended. At 50 departures an hour, we estimate that 93% of the steps would meet none. Neither was tested.

**`init` has become slow and unreliable at this size.** Three cold starts on 7d88f77 took 68 s, 12 s and 20 s. The first exceeded the command's timeout, so the testbed must have repeated it; the second left 18 hosts to join later. Three on cc51cfe took 9.1 to 9.3 s. In the third, every host received all three polls, but seeds missed proposals, and relays counted messages without a route. We infer that the rechecks of seed paths (20f6545) close links on which the answers return. Every seed must answer.

**A false alarm of the second checker.** It first reported a duplicate here. All 43 overlaps were between two machines, and under 19 ms. Many involve a container that was released microseconds after its allocation, which the checker had sorted after the next holder. It now derives the clock offsets from the pairs whose order is certain, and then counts the overlaps that remain: none in any of the five histories. It still reports the planted duplicate.

### Result

No run had a duplicate or a lost allocation, and every heal converged. The check does **not** pass on 7d88f77: both runs of `release-check` break the refusal promise, and `lost-site` fails.

One product change followed: 132520d sends `init`'s proposal to each seed over a direct link. This check was not repeated on it.

## The release check of cluster version 5

A model that wrote none of the product's code recorded what clients sent to unchanged daemons, and checked it with a Python checker that shares no code with the testbed. The release candidate was 40fa8bac. **No run had a duplicate or a lost allocation.** The check found two wrong answers and one needless refusal, which are fixed.

### Promises

| Promise | How the record is checked |
|---|---|
| Uniqueness | No two holds of an address overlap, among API calls and CNI containers. |
| Durability, and the API's replies | Each ID's calls and its host's lists are linearizable, through every fault. |
| Local speed | Only that a host with free addresses neither refuses nor waits over 1 s for a peer |
| Refusal over guessing | A reply comes within 2 s. No refusal occurs beside a reachable donor with four free addresses, once the faults have been unchanged for 8 s. In a full block, 1 to 12 addresses are freed on some hosts, and 2.2 s later as many starts on random hosts must succeed. |
| Convergence | One digest within 30 s of a heal; then `check` passes, and the ring covers the block once. |
| Space returns | At the end, one host can allocate every remaining address, of each pool too. |
| Pools | A request gets an address of its pool, in that pool's site. No other request gets one while the pool is active. `pool add` names every earlier holder, and `pool remove` succeeds only without one. |
| Static and moving addresses | A request gets that address, or an error that names a real holder. A released one stays pinned, and a reserved one goes to no other request. |
| History | Every holder is listed or inside a reported gap, and no listed holder is invented. |
| CNI | The interface has the reply's address. An ADD after a reboot returns the same one, a failed ADD has code 11, and DEL succeeds while the daemon is down. |
| Routing | A UDP packet through VXLAN, of either family and nearly the full MTU, reaches the right container with its source address. Connected pairs lose none while a daemon is down or paused. |
| Upgrade | All of this holds while hosts of 4c224661 upgrade or roll back under faults, and through the raise. Packets are checked once every host has the tunnel. |

### Method

Each cluster has 3 to 70 hosts in one to five sites, on a /22 to /24 that is 50% to 100% full, with up to 80 ms of delay each way. Every host has its own network, PID and mount namespaces and boot ID. The demand is lognormal, and moves between hosts every few seconds. A pool is added and removed throughout, and eight addresses keep moving.

The faults overlap: kills, pauses, reboots, deleted or rolled-back data directories, reinstalled and destroyed machines, joins, leaves, drains and reclaims; full, one-way, partial and flapping splits, resets, packet loss and delays.

The checker reported all 16 planted violations. Five were planted in running clusters: a false declaration that causes a duplicate, an unrecorded release, a withheld address, dropped VXLAN packets and an unrecorded split. Eleven were altered records.

### Finds

| Bug | What a client saw | Found on |
|---|---|---|
| [N463](bugs/n463-restarted-donor-hides-a-gap.md) | After a donor's restart, `lookup --at` said that no container had an address that one had. | 9bce0b70 |
| [N464](bugs/n464-relayed-last-resort.md) | An upgraded host was refused while an old host had pinned addresses. This matches the refusal that an earlier check had left unexplained. | 9bce0b70 |
| [N468](bugs/n468-repeated-pool-add-omits-an-owner.md) | A repeated `pool add` succeeded without naming the containers of a silent host. | 40fa8bac |

Each has a reproduction with three to six daemons, which passes after its fix. Three more clusters passed on 78870271, which has the last of those fixes. Before the release candidate, 70 clusters ran 1.6 million requests on six commits. Many shared the machine with 1,800 daemons, so their timing was not judged.

### Result on 40fa8bac

Fresh seeds, four clusters at a time on five cores. Steal time was at most 0.4%.

| Measure | Count |
|---|---|
| Clusters; those that began on 4c224661; hosts | 24; 9; 374 |
| Requests, of which 146,000 are status samples | 547,909 |
| Drawn faults and upgrades, of which some do nothing | 1,355 |
| Successful `PUT`s; reuses of an address on another host | 138,050; 63,648 |
| Grants from pools; of moving addresses; through CNI ADD | 13,401; 8,302; 3,340 |
| Duplicates; losses | 0; 0 |
| Starts beside the last free addresses; those in a mixed fleet; refused | 1,046; 647; 0 |
| Heals; the slowest convergence | 43; 7.8 s |
| Slowest refusal, with up to 15 hosts; with 70 | 1.92 s; **4.3 s** |
| Holds compared with the history; wrong | 123,061; 0 |
| Judged packet exchanges; those with a daemon down; without a reply | 36,077; 249; 0 |
| Exchanges within 1 s of an ADD; those that needed a retry | 3,946; 23 |

The two clusters of 70 hosts saturated the cores. Their recorder itself ran over 50 s late in all, so those runs cannot show whether a refusal took over 2 s.

Besides N468, the checker reported five clusters, each for documented behaviour:

- **Three ended early with [N218](bugs/n218-reboot-stops-reclaim.md):** a destroyed host's space did not return, because a voter had rebooted. On an earlier commit that also happened in a site of six hosts, after several splits. The notice named one silent voter, so we infer that the site then had only three.
- **One address leaked.** A DEL ran while the daemon was starting after a boot, and the host lost power 33 ms later. The plugin can make a durable copy only once the daemon has linked that directory. Collection should free the address after an hour; the run was too short to show that.
- **One host's starts waited about 1.3 s** beside five free addresses, all of them pinned ([N247](bugs/n247-unreserve-keeps-pins.md)).

**Changed tests.** The same model reviewed every test that changed from 9bce0b70 to 78870271, and found none less strict. N464's test repeats a refused start twice, as N461's did, so it can miss an intermittent refusal.

### Not covered

- The 10 ms limit, and fleets of over 75 hosts.
- Real disks: the data was on a tmpfs, so a reboot lost no unsynced write, and no disk was full or slow. No machine was restored from a snapshot or cloned.
- Kubernetes, Docker, `ringlet-ipam`, published ports, masquerading, BGP, direct routes and switches between routing modes.
- `recover`, imports, added blocks, key rotation, fence hooks, collection, `explain`, and the history's search by name and retention.
