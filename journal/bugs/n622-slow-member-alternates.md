# N622: a slow member of a distant site alternated between active and suspended

**Found by.** The simulator, in 100,000 random schedules from seed 820000000 on commit adff3f96. They had 7 violations of liveness, and none of safety. A model read the traces.

**Symptom.** The seeds 820019923, 820037869, 820072620 and 820092408 ended with a running host that was suspended. It was its site's only member, and the voters that coordinated belonged to a site at a round trip of 0.4 to 2 s. It was admitted again every 7 to 8 s, and the follow-up round suspended it.

**Cause.** A [presence check](../presence-checks.md) let a witness's report expire 1 s after its arrival, in case that witness had died. That assumed that the caller asks again twice a second. But a poll asks at its timeouts, which grow with the answers' latency and with preempted ballots. The admission made the slow host a voter, whose own late ballot doubled them. The second update then came 1.2 to 1.6 s after the first, found every report expired, and ended the poll.

Against evidence a report lasted 7 s, and the longest timeout is 6.4 s. So only a coordinator that ran late could have fenced a host in this way. We did not see that.

**Wrong guess.** That the flood budget had suppressed the check.

**Fix.** No report expires before its witness has left a further request unanswered for 400 ms and for two of its round trips.

**Cost.** By calculation, a poll with the usual timeouts waits up to one more step of 400 ms for a witness that has died since its report. A poll with longer timeouts also takes one more step for a host that has just died. No message changes.

**Test.** `TestLinkedHostStaysConnectedBetweenRareUpdates` fails without the fix. `TestReportOfADeadWitnessExpires` checks that reports still expire. The four seeds pass.
