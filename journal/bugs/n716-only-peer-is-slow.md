# N716: a host whose only connected peer is slow gives its pinned address to an ordinary start (open)

**Found by.** A model acting as a tester, on real daemons. Commit 6a547762 has it too.

**Symptom.** Two hosts reached only each other. A static container stopped on the first, and a burst there exceeded its free addresses. The second was paused for 1 s, or needed 0.5 s for each sync. A start got the static address beside about 100 free ones, and the static container then got 409. That happened in 3 of 3 runs with the pause, in 0 of 3 controls, and in 0 of over 60 with a third connected host.

**Cause.** In the fix of [N695](n695-last-resort-overtakes-slow-donor.md), an answer is late only if another peer has been heard from since the order. With one peer that never holds, so the host concludes that it is cut off.

**Why it is open.** The host cannot tell that pause from a cut. N695's first attempt lacked the condition, and a host that had just been cut off then refused starts beside its own free address. No further attempt was made.

**Test.** `TestBurstLeavesAPinnedAddressWhileTheOnlyPeerIsSlow` is the expected failure. Its control has no stall.
