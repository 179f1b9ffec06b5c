# Refusals among 16,000 hosts under faults

## The question

**Which starts does a fleet of 16,000 refuse during a mass failure and a split, with delay between the zones and real power losses, and why?** One machine carries 1,800 daemons, and its processors then saturate, which hides every other cause. Earlier runs of `zones-faults` had no delay, their power loss was a kill, and their checker excused most refusals of resumed hosts. The fleet needs 140 machines of 8 cores. A run of 140 daemons on 14 small machines first checks the scripts.

## The run

`zones-faults --site-weights 34,27,21,17,13,11,9,8 --seed 30271 --external-power-loss` on 6cb27858, once, with its own key. The zones lay in three regions with round trips of 30, 55 and 80 ms. At 93 s, eight machines with 915 daemons lost power and their unsynced writes, and their daemons started again 15 s later. Both runs together cost 192 core-hours. The machines lost 6% of their time to steal; two lost 50% and 54%.

**There was no duplicate among 1.34 million addresses, no loss in a million checks, and no leak.** The small run passed every verdict but the latency target. The large one failed `refusal`, with 2,760 refusals, of which the checker calls 101 needless.

A one-off script divided them by message, time, machine and the state of the requested address's owner:

| Refusals | Cause | Slowest, s | Bug |
|---|---|---|---|
| 2,395 | The host had rebooted, and was still verifying its state. That took 20 s at the median and up to 36 s, while the 115 daemons saturated their machine. | 1.7 | N675 |
| 104 | A static address whose owner was without power, or verifying | | The fault, prolonged by N675 |
| 31 | A static address whose owner was behind the split (23), paused (7) or destroyed (1) | | None: no donor was in reach |
| 220 | The two machines with over 50% steal: 105 syncs that timed out, 94 starts that the daemon read after their deadline, 9 with a late event loop, and 12 static requests from or to them | 3.3 | N564 |
| 4 | Hosts of the rebooted machines (3) or of a resumed one, with a late event loop | | N675; N472 |
| 4 | Static requests on other machines, with a late event loop. Three came within 2 s of the resume of 916 hosts, when those machines had under 8% idle time. The fourth, at 126 s, is not traced further. | | N564 |
| 1 | A static request on a host that had resumed 50 ms earlier, and was still suspended | 1.5 | N472 |
| 1 | A static request for a range of a domain's pool, which awaited its takeover | | None |

All 94 refusals after more than 2 s were on the two starved machines. **No start that accepts any address was refused on a machine without a fault or such steal.** On 40fa8bac, one bursting host on a healthy machine had refused 29 ([N467](bugs/n467-burst-beside-silent-hosts.md)).

## What else it showed

- **Agreement after the heal took 30.3 s** on the machine with 54% steal, and 11.3 s on the other starved one. The zone that had been cut off took 6.3 s, and the median machine 1.7 s. The verdict passed because it uses a lower bound of that time.
- **The faults cost more than on 40fa8bac:** 1.56% of a core and 31 kB/s per daemon, against 0.94% and 13.8. That run had no delay between the zones, other machines and slower waves. A host changed its parent 10 times in the measured phase, and pulled 4 records for each new one. We did not separate these causes.
- **A destroyed host's space returned after 40 s** at the median. Most were destroyed in the mass failure, where the hosts that fell silent with them must answer first, so N675 probably delayed that too.

## The second question

**Do rebooted hosts still need 20 s to verify their state after the fixes of N675, and does the release's final protocol code stay safe at 16,000 hosts?** No run on one machine reproduced the 20 s, because the work of a boot grows with the fleet. The same trace and the same size of cluster answer it.

The same trace ran on 72d3e353, once, with its own key, for about 190 core-hours. Zones a and b, c to e, and f to h formed the regions. The machines lost 6% of their time to steal, and the worst 54%.

**We cut the power 7 s late,** at 100.4 s, and the daemons started again 14 to 19 s later. The trace cuts those eight machines off at 93 s, so for 7 s their hosts went through the burst with only their own machine's peers. The two runs therefore differ in more than the code.

**There was no duplicate among 1.35 million addresses, no loss in a million checks, and no leak.** `refusal` failed again, with 1,080 refusals, of which the checker calls 419 needless.

| Refusals | Cause | Slowest, s | Bug |
|---|---|---|---|
| 510 | The host had rebooted, and was verifying its state | 2.6 | N675 |
| 372 | Bursting hosts of the eight machines, in the 7 s after their cut | 3.0 | By their time and place N178, not traced |
| 141 | A static address whose owner did not grant it. All were between 90 and 130 s or during the split; we did not check each owner. | 1.5 | |
| 37 | One host that had resumed from its pause 0.2 s earlier, on a machine with 4% steal | 1.3 | Not traced. The simulator's tests of resumed hosts do not show it. |
| 19 | A late event loop or request, 17 of them on two machines with 28% and 46% steal | 3.3 | N564 |
| 1 | A static request on a host that was still suspended after its reboot | 1.5 | |

| Measure | 6cb27858 | 72d3e353 |
|---|---|---|
| From a reboot to serving, median; slowest, s | 20.4; 36.1 | 6.5; 13.8 |
| Refusals of hosts that were verifying | 2,395 | 510 |
| From a destruction to the reclaim, median, s | 39.5 | 29.4 |
| Agreement after the heal, s | 30.3 | 21.8 |
| Sent per daemon, kB/s | 31.0 | 26.4 |

So N675 is narrowed, but a host that boots beside 114 others on 8 cores still needs over 5 s.
