# N624: a start misses the fleet's last free address, which is pinned on its own host

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. A model read the trace.

**Symptom.** In seed 820071257, a host of a small site allocates only 22 of the 23 unused addresses after the faults have ended. It owns the last one itself. A single start shows it too. With two hosts in the small site, it is refused on all 10 seeds at round trips of 300 to 600 ms, and on none up to 200 ms.

**Cause.** A host takes its own pinned address only after a last resort has found no other.

1. A small site's matchmaker announces an export as soon as it forwards an order to a hub, although the hub may have nothing.
2. That raises the delay of the last resort from 600 ms to 1.25 s. The host repeats its ordinary order, so one is always pending.
3. While one is pending, each last resort has `SparesPins`, and its refusal proves nothing.

In the seed the round trip is only 90 ms, and an earlier last resort is sent. But the hub forwards it back to the host, which still offers its pinned address, and that takes 315 ms. The host then sends an ordinary order, just before 1.25 s, and step 3 follows.

**Failed attempt.** A host with waiting requests offered no pinned address. The test still failed, because steps 1 and 2 remain.

**Fix.** Once a hub has answered an urgent order without any source, the orders that were sent after it count as no pending export, until a grant arrives. Those sent before it still do, because their export may be what has emptied the hub. A host with waiting requests also offers no pinned address, which saves the round trip back to it. And a host whose last resort awaits an export sends no ordinary order, which would postpone its next last resort.

Simulated with one or two hosts in the site, 8 seeds each: no refusal at round trips of up to 600 ms, where all seeds had one from 400 ms. From about 680 ms, two round trips no longer fit into the deadline, and a timeout does not justify taking a pin.

**Failed attempt.** Ignoring those orders altogether let a host send new ones without a limit. They still count towards the limit of six.

**Test.** `TestStartTakesTheLastAddressFromItsOwnHostsPin`.

**Cost.** None measured.
