# N342: an interrupted `unreserve` takes effect after a later `reserve`

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** The coordinating voter was killed between its proposal and the decision, so `unreserve` failed. Within a second, `reserve` of that CIDR succeeded on another host. The reservation then ended, and containers got its addresses. A random campaign showed the reverse just after a heal: a `reserve` whose daemon had died 26 s earlier undid an `unreserve`.

**Cause.** A command whose change is already in the local plan only runs `ConfirmPlan`, which exchanges decided plans. It misses a value that a voter has accepted, and the next round decides that value. The proposal's base revision does not stop it, because the later command made no revision.

**Fix.** Open, and not attempted: it was found too late for a protocol change. Either voters must report an undecided value to `ConfirmPlan`, or such a command must wait for a round of its own. Only the latter covers a value that only an unreachable voter has accepted.

**Test.** `TestInterruptedUnreserveDoesNotUndoALaterReserve` is an expected failure.
