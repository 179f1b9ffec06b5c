# N382: a late event loop hid the cause of a refusal

**Found by.** `TestAllocationBeforeInitNamesTheNextStep` and `TestFullBlockSuggestsAddingOne`, which failed under the race detector on an overloaded machine.

**Symptom.** A refusal blamed only the CPU load, and suggested neither `init` nor `block add`.

**Cause.** The event loop names the cause when the wait ends, 0.3 s or 0.65 s before the deadline. After a longer delay, the request ended without it. The fix of [N275](n275-only-host-waits.md) had only widened one margin.

**Fix.** When the loop queues a request, it records the refusal that it expects, if no peer decides that: on a host that has not joined, and on a cluster's only host. A request that times out reports both causes.

**Test.** `TestLateEventLoopDoesNotHideAKnownCause`.

**Cost.** One formatted error for each such request.

**Other failures of those runs.** Eight tests of the daemon got correct refusals from a disk or a processor that had stalled for 0.7 s or more ([K17](k17-refusals-under-overload.md)). None failed with 24 busy loops on their four cores. Two other tests listed allocations with a margin of 0.2 s after a reboot. They now compare the first list within the documented 5 s.
