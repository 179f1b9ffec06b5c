# N250: deferred and pinned addresses had no reuse delay

**Found by.** A model that read the code.

**Symptom.** After a reboot with a silent peer, a start could get an address that had just been released although others had been free for long. The same held at the end of that deferral, among pinned addresses, and after `unreserve`.

**Cause.** Only ordinary free addresses were in the delay queue.

**Fix.** A second `delayQueue` holds the delays of pinned, deferred and reserved addresses. A delay moves with its address between the queues, to a peer, and into a snapshot.

**Tests.** `TestDeferralKeepsTheReuseDelay` and the others in `withheld_test.go`.

**Cost.** None.
