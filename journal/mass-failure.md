# Rounds and catching up in a mass failure

## Problem

When 400 of 1,800 hosts paused, lost power or were destroyed during a burst, healthy hosts refused thousands of starts, and space returned up to 46 s after the evidence. A trial on 300 daemons showed why:

1. Every membership message waited, at every hop, for a comparison of the whole ring: 1.5 s per hop on average.
2. An export was flooded after 150 ms, and each flood started more comparisons.
3. A comparison by hash sends each differing leaf whole, so only 4.9% of the pulled records were new.
4. A resumed host counted its own pause as its peers' failure, and caught up while its starts waited.

[Causal delivery](causal-delivery.md) had been chosen because it costs "no bytes beyond ordinary gossip". That held while every link pushed. The [tree](tree-push.md) made most links lazy, and the cost was not measured again.

## Each change

200 real daemons on ten cores and tmpfs, with a /15 at up to 89% full, 1,000 starts a second and a 30 × 500 burst. During the burst, 10% pause for 10 s, 10% lose power for 10 s and 5% are destroyed. The builds alternated on seeds 1 to 3. The machine had other load, so times are rough. Each row adds to the one above, and also holds the unrelated commits in between. The first run's figures were lost.

| Commit | Messages held for a ring | Comparisons by hash | Dials | Sent per host, kB/s | Refusals (needless) | Largest peak memory, MB |
|---|---|---|---|---|---|---|
| `a9dcc22`: before | 26,058; 16,236 | 4,406; 4,164 | 3,754; 3,267 | 19.9; 18.7 | 957 (6); 534 | 48; 48 |
| `da167a4`: messages need only epochs | 723; 699; 755 | 1,022; 999; 923 | 3,434; 3,359; 3,525 | 13.8; 13.1; 13.1 | 827; 1,318 (109); 628 | 47; 48; 49 |
| `fb05d23`: second relay, bounded poll | 685; 1,018; 964 | 830; 2,057; 1,225 | 3,140; 3,302; 2,742 | 11.9; 16.0; 12.9 | 737; 1,408 (1); 752 (7) | 49; 48; 44 |
| `814a62f`: a pause is recognized | 761; 802; 874 | 893; 934; 1,847 | 2,810; 2,891; 2,529 | 13.1; 13.2; 13.2 | 719; 968; 770 | 49; 53; 49 |
| `9bc7b1c`: version vectors | 981; 1,098; 949 | 0, apart from audits | 2,555; 2,866; 2,591 | 10.8; 10.6; 12.1 | 600; 451; 512 | 43; 45; 41 |
| `a7f70fc`: soft memory limit | 844; 998; 917 | the same | 2,781; 2,454; 3,023 | 10.9; 10.0; 11.2 | 0; 21; 0 | 39; 40; 37 |

Epochs alone removed 96% of the held messages but no refusal. The second row of changes shows no gain here, because few exports were late; scripted tests cover its cases. The fall of refusals in the last row was not isolated, and is unlikely to come from the memory limit.

In the last row, hosts pulled 1.3, 1.3 and 1.6 records per new record, and all destroyed hosts were retired about 2 s after their blockers returned. With 100,000 ranges, the peak was 37, 41 and 39 MB; one run without the limit had 45.

One run on 1,800 daemons, with all of these, pulled 1.8 records per new record. It still had 2,194 refusals, against over 9,295 before, and all but 2 were on resumed machines. Its largest peak was 47 MB, with profiling and debug logs. **Both miss their targets.**

## Version vectors

Simulated with `BenchmarkCatchUp`: 180 hosts, 2,000 grants a second, a fault of 10 s, one seed.

| Records pulled per new record | By hash | By vector | Convergence by vector, s |
|---|---|---|---|
| A tenth of the hosts paused | 11.4 | 1.03 | 0.52 |
| A cut through all sites | 13.9 | 2.97 | 0.45 |
| A split between sites | 72.8 | **9.07** | 0.57 |

After a split, all gateways fetch the same difference at once, and only the first finds it new. Staggering them would delay convergence to save a few transfers, so it was not built. With 100 real daemons, `herd-10s-split` agreed 0.64, 0.38 and 0.51 s after the heal, with no late start in that second. An idle host sent 127 B/s.

- **The sequence is a field of its own.** A prototype reused the version counter, which weakens the alarm for equal versions. The field costs 4 bytes per range.
- **The audit waits instead of fetching.** A plain comparison under load fetches the leaf of every record in flight, which would undo the gain. Eight steps of hashes alone leave only lasting differences.
- **Verification after a reboot uses no hashes.** It needs only the host's own lost records, so the host omitted its own entry from the query. [Sequences per process](restored-sequences.md) later made that unnecessary.

**Wrong guesses.**

- Entries were first dropped for any author without records. A restored host then could not learn which sequences it had used.
- A host first published its entry as soon as it saw version 3. A disk restored from before the raise thereby covered records that it had lost. The simulator's vector invariant found that.
- Publishing first raised the barrier, which seemed negligible beside a round trip between sites. With syncs of 0.8 s, 5 of 60 simulated runs had refusals; without that barrier, 1 did.
- The first scripted test of a member's answer passed without the answer's records, because the recipient coalesced the grant and pushed that. The rule removals showed it.

## Resumed machines

The first version deferred a pull only while the host's own starts waited. On a machine of 50 resumed daemons, the idle ones then spent half their processor time catching up, beside 13 with 350 starts each. A fixed delay would slow convergence on an idle machine too. So the daemon now also checks the machine's number of runnable threads, and dials its matchmakers first. In one local trace of one host, the link to a matchmaker opened after 170 ms instead of 680.

The largest heap profiles in the trial were on daemons with hundreds of queued connections, whose goroutine stacks took 3 to 8 MB.

## Before the redesign for 16,000 hosts

`mass-failure --seed 9101` with 1,800 daemons on 32 cores, data in memory, alternating between two commits:

| | 4c224661 | 8f1e3de9 |
|---|---|---|
| Needless refusals | 41,563; 22,653; 20,004 | 24,165; 19,102; 16,176 |
| Slowest refusal, s | 9.7; 6.3; 5.7 | 8.8; 5.9; 5.9 |
| Agreement after the heal, s | 9.7; 8.1; 18.6 | 4.0; 4.3; 18.9 |
| Starved, % | 41.9; 29.1; 28.4 | 27.0; 28.2; 26.7 |
| Frames per host and second | Not counted | 122; 117; 116 |
| CPU per daemon, % of a core | 1.8 | 1.8 |

Steal time fell from run to run, and 4c224661 ran first in each pair, so this shows no gain. `daemon_health` failed in two runs of 8f1e3de9 (N443), and `space_return` in the first run of 4c224661.

## After the redesign

`mass-failure --seed 9201` with 1,800 daemons on 32 cores, data in memory. Each candidate alternated with three runs of 4c224661; that column shows the runs beside d25c0967.

| | 4c224661 | 82564739 | b346c10f | d25c0967 |
|---|---|---|---|---|
| Adds | | New refill, unicast rounds, waves | The repair of the tree, and tuning | No pull after a timeout; fewer probes and polls |
| Needless refusals | 18,114; 21,835; 22,180 | 676; 914; no result in 600 s | 647; 0; 0 | 0; 0; 0 |
| Slowest refusal, s | 7.5; 7.9; 5.5 | 3.1; 4.1 | 4.6; none; 1.6 | No refusal |
| Agreement after the heal, s | 22.9; 22.9; 21.0 | 21.6; never | Never; 9.3; 13.3 | 15.6; 14.6; 7.4 |
| Starved, % | 24.9; 27.0; 31.3 | 6.8; 8.3 | 6.3; 5.2; 5.8 | 5.1; 5.3; 5.6 |
| The same, on hosts without a fault | 26.7; 28.9; 29.9 | 1.3; 3.1 | 1.2; 0.1; 0.8 | 0.01; 0.13; 0.37 |
| Frames per host and second | Not counted | 59; 149 | 128; 20; 22 | 18.1; 18.6; 18.3 |
| Sent per host, kB/s | 43; 41; 47 | 106; 608 | 433; 9; 14 | 9.0; 9.2; 9.5 |
| CPU per daemon, % of a core | 1.8 | 1.5; 1.7 | 1.7; 0.8; 1.0 | 0.73; 0.71; 0.76 |
| Slowest reboot to serving, s | 44; 49; 41 | 58; 94 | 131; 11; 14 | 11; 11; 11 |
| Slowest reclaim, s | 77; 80; 68 | 75; 418 | 278; 27; 32 | 27; 25; 24 |

No run that reported had a duplicate or a loss.

**The first two versions could collapse for minutes,** which 4c224661 never did. Each removed flood had left a unicast that still grew with timeouts: probes of all voters of another site, and pulls that were cancelled and started again. Runs with 400 daemons had shown none of that before the first benchmark. Three runs without a collapse do not prove that the loop is gone.

**The verdict `convergence` failed in the third run of b346c10f and of d25c0967.** No poll in the 30 s after the load found one digest on all hosts, because of background rewrites: see [N450](bugs/n450-ring-never-rests.md). [Repeated pulls](pull-coverage.md) have their own page.

## Refusals again, on 384e031f

Three runs with 1,800 daemons and seed 9305, alternating with 4c224661. [Fleet figures of earlier commits](earlier-fleet-figures.md#a-mass-failure-during-a-burst) has the figures. 4c224661 had 22,966 and 21,273 needless refusals, and its first run timed out.

d25c0967 had refused nothing, on seed 9201, with processors that waited 3 to 24 s. 384e031f refused 701 starts even in its calmest run, though none provably needlessly. The seed, the steal time and the code all differ, so **a regression is possible, and untraced.** [A later comparison](overload-at-1800.md) found none. The two needless examples that we printed are from the moment of the failure, in site b.
