# N538: the ring keeps changing long after the load (open)

**Found by.** A model that measured [16,000 daemons](../where-the-time-went.md) of commit 6a547762.

**Symptom.** After the load had ended, the ring still changed about every 5 s until the end of each run. The simulator shows the same period after 40 s of uneven load. With 50 hosts, the last change came 85 to 126 s after the load on six seeds. With 200 hosts it came after up to 210 s on three. Each of those fleets then rested. No run shows whether 16,000 hosts do.

**Cause.** In the simulator, hosts are still returning fragments. Released addresses can return only after the reuse delay of 30 s. A round then waits for `quietTime` and `roundDelay`, and returns at most 32 fragments. Each return can leave another host with a fragment for the next round. We did not trace the real run.

**Next.** Count the rounds that only pass a fragment on, and record `refill.fragments_returned` for ten minutes after a large run. No fix has been tried.

**Test.** `TestRingIsConstantAMinuteAfterUnevenLoad` is expected to fail. The minute is the test's own limit; the manual states none.
