# N476: a mistaken report reclaimed a connected host

**Found by.** A model that acted as a tester, on real daemons of commit 6a547762.

**Symptom.** The fence hook listed a running host behind a round trip of 1.7 s. It was retired 1 s later, and its address was allocated twice.

**Cause.** The host was [always suspended](n527-distant-site-stays-suspended.md), so the report was evidence at once, and the round gave it 1.2 s to refute that.

**Fix.** A round fences only a host to which no reachable host has a link or a recently refused handshake. A host also ignores evidence against its own identity.

**Test.** `TestRoundFencesNoSlowHost`, `TestRoundFencesNoHostWhoseHandshakesAreRefused`, `TestHostIgnoresAReportAboutItself`, the model `presence`, and the random schedules with slow hosts.

**Cost.** See [the design](../presence-checks.md#cost), which also lists the failed attempts.
