# N538: the ring keeps changing long after the load

**Found by.** A model that measured [16,000 daemons](../where-the-time-went.md) of commit 6a547762.

**Symptom.** After the load had ended, the ring still changed about every 5 s until the end of each run. The simulator shows the same period after 40 s of uneven load. With 50 hosts, the last change came 85 to 126 s after the load on six seeds. With 200 hosts it came after up to 210 s on three. Each of those fleets then rested. No run shows whether 16,000 hosts do.

**Cause.** In the simulator, hosts are still returning fragments. Released addresses can return only after the reuse delay of 30 s. A round then waits for `quietTime` and `roundDelay`, and returns at most 32 fragments. Each return can leave another host with a fragment for the next round. We did not trace the real run.

Every return did shrink the ring, so it was a tail and no loop. Returns in each 10 s from 30 s after the load, with 50 hosts: 424, 104, 59, 28, 10, 6, 6, 5, 3, 3. The last eight of those intervals removed 2% of the ranges.

**Fix.** A host whose own containers and reuse delays have not changed looks for fragments only if an eighth of the ring's ranges have changed since its last round. Further rounds therefore need large ones before them, and all hosts stop together. A host that the fleet's rate limit, a cut or a full site has held back continues, and a ring of up to 128 ranges is exempt.

**Failed attempt.** At first the limit was a twelfth, and the changes added up over the rounds that a host had skipped. The hosts then resumed at different times, and 7 of 12 seeds still had returns after a minute.

| Simulated, 50 hosts | Last return after the load | CIDRs at rest |
|---|---|---|
| Before, 3 seeds | 100 to 130 s | |
| The first attempt, the same seeds | 50 to 70 s | 3% to 5% more |
| The fix, 12 seeds | 35 to 55 s | Up to another 5% |

**Test.** `TestRingIsConstantAMinuteAfterUnevenLoad`. The minute is the test's own limit.

**Cost.** Up to about 10% more CIDRs at rest, until the next load. A ring of 100,000 returnable fragments still needs 400 s at the fleet's limit of 250 a second. The large run was not repeated.
