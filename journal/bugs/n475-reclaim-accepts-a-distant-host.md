# N475: `reclaim --destroyed` retired a connected host

**Found by.** A model that acted as a tester, on real daemons of commit 6a547762.

**Symptom.** A mistaken declaration retired a host behind a round trip of 1.7 s, which `check` had just reached. Its address was then allocated twice.

**Cause.** The command waited 1.5 s for the host, and the round 1.2 s.

**Fix.** Both wait while any reachable host has a link to it, and refuse if that link outlasts the wait. So do `check`, `recover`, `leave` and the other commands' guards.

**Test.** `TestReclaimRefusesASlowHost`, `TestCommandsWaitForASlowHost` and `TestRecoverWaitsForASlowHost`, at round trips of up to 2 s and syncs of up to 2.5 s.

**Cost.** See [the design](../presence-checks.md#cost), which also lists the failed attempts.
