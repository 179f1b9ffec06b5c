# N675: rebooted hosts of a saturated machine verify for 20 s

**Found by.** A model that read the histories of [one run of `zones-faults`](../refusals-at-16000-hosts.md) on commit `6cb27858`.

**Symptom.** Among 16,000 daemons, the 115 of each of 8 machines rebooted after 15 s. Each had a fourteenth of a core, or 70 ms a second. They were `verifying` for 20 s at the median and up to 36 s, and refused 2,395 starts.

**Status.** Two causes are fixed. The run was not repeated, and no smaller one took 20 s, so the gain at that size is unknown. The rest is open.

## Causes

1. **The verifier copied the member tables in each check.** `isWitnessed` built a map of all members, and `collectVoterAges` a list of them. Both run on a timer, and after each answer and epoch. That cost grows with the time of the wait, so it takes the processor from the catch-up that would end the wait. With 16,000 members, the verifier of a real unconfirmed daemon took 58 ms a second (one CPU profile of 5 s). Commit `6a547762` has this cost too.
2. **Stalls prolonged the wait for the voters** of [N462](n462-image-confirmed-while-waves-are-late.md). Its 1 s counted on the clock that omits stalls, the longest one twice, and grew with the round trips. That clock protects conclusions from silence, but both results of this wait are safe.

**Fix.** The checks iterate over the tables, and stop at the first row that decides them. The verifier now takes about 2 ms a second. The wait for the voters counts loop time.

**Cost.** A stalled host defers its addresses more often instead of waiting. A node with unfenced rows in two sites now counts for both, which can select the longer timeout among rebooted hosts.

## Measurements

Both set-ups had about 30 running hosts, tables of 16,000 further members that did not run, and a ring that was fragmented by about 40,000 records. The rebooted host then fetched 22,000 to 36,000 new records, or 24,000 to 61,000 in the simulation.

| Build | Simulated: time to serve, mean of 6 hosts | Real: time to serve, 3 runs | Real: CPU until then, ms |
|---|---|---|---|
| `6a547762` | 11.4 s | | |
| Before the fix | 10.7 s | 3.1, 3.3, 5.7 s | 227, 231, 419 |
| Before, without N462's fetch | 10.8 s | | |
| Fixed | 8.0 s | 2.0, 3.4, 3.7 s | 130, 232, 264 |
| Fixed, without N462's fetch | 5.8 s | 2.6, 3.9, 5.4 s | 185, 263, 420 |

The simulated host was charged 80 times the measured duration of each event, by a temporary patch. The real daemon shared a core with 13 busy loops. Other work ran on the machine, and the differences between the real builds are within the noise.

## Wrong guesses

- **N462's fetch as the main cause.** Without it, the unfixed build was no faster. In the large run, most hosts that were sampled 5 to 10 s after the boot had not finished their first catch-up, which precedes the fetch. After the fix it costs about 2 s in the simulation, and nothing measurable on real daemons. So it still asks all voters: with only a majority, one dead voter would delay a boot by 1 s.
- **Overlapping catch-ups.** Rebooted hosts had pulled 4 records for each new one, but so had the other hosts, over the whole run. In one site, hosts with 0, 3 and 5 stalled pulls served after 17.7, 18.6 and 18.2 s, with the same CPU time.

## What remains

A host must merge what it has missed, at about 1 µs a record, and needs about seven round trips in sequence, and one more for each 4,096 records. Each waits for the daemon's next time slice. Serving before those end would answer from a state that may be an old copy.

One lead was not tried. In the simulation, some neighbors pulled back the pages that the host had just fetched, which took a sixth of its CPU time.

**Tests.** `TestUnconfirmedHostCopiesNoMemberTable` (207 MB allocated without the fix, 5 MB with it) and `TestStallsDoNotProlongTheWaitForTheCheckpoint`. `TestHostOfASaturatedMachineServesWithinPeerTimeout` is the expected failure: a daemon that runs once a second. One that ran every 0.7 s served in time.
