# N509: a restart ended the host's reserve of a pool

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** A host ran a short job in a pool, its daemon restarted, and a matchmaker collected its addresses. Cut off a minute later, it refused the next job.

**Cause.** The time of the last request was not saved.

**Fix.** The daemon's start counts as a use of each pool of which the host has a free address.

**Rejected.** Logging each use would add an entry to every refused or repeated request.

**Test.** `TestRestartKeepsTheReserveOfAPoolWithoutAnAllocation`.

**Cost.** A restart prolongs the reserve by up to an hour, and gives one to a matchmaker with a stock.
