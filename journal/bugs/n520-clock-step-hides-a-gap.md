# N520: a clock that was ahead for 3 s hid a gap for an hour

**Found by.** A model that tested commit 6a547762 as an operator, on real daemons.

**Symptom.** After the clock was right again and the host was cut off, `lookup --at` said that no container had an address in use.

**Cause.** A batch's end never decreased, so the segment claimed to cover the next hour.

**Fix.** The recorder compares the wall clock with the monotonic one. A step begins a new segment, and retracts what the previous setting may have misdated; a return to that setting restores it. A search discards a copy that ends in the future. [The design](../history-proof.md#clocks) lists the rejected options. The model then found that a transfer joined the times of two hosts, so that one wrong clock proved an hour of absence. A transfer now joins at most a minute.

**Cost.** A step within an hour of a daemon's start turns the time since that start into a gap. A clock that is wrong for a whole process, or until its process dies, still misdates its own records.

**Test.** `TestWrongClockProvesNothing`, `TestStepKeepsThePastOfASettledClock`, `TestAnswersAgreeWithTheModel`.
