# N94: three slow voters stall a healthy host's exports

**Found by** a model acting as a tester, with fsyncs of 1 s on 3 of 21 voters.

**Cause.** A host alternated between at most three relays. The time that an export had lost on them counted as its latency, and lengthened the timeouts of the next.

**Fix.** A host relays through the voter that completed its last delayed export. The latency is that of the attempt that succeeded, so only real overload lengthens the timeouts.

**Test.** `TestExportsAvoidSlowRelays`. In the tester's script, the first request now takes 0.48 s and the other eleven at most 0.03 s.

**Cost.** None. The first export through slow relays still waits 450 ms for its flood.
