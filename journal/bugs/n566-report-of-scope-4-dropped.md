# N566: a refill report of "scope 4" is dropped during an upgrade (open, not reproduced)

**Found by.** A model, in the logs of three daemons during an upgrade to commit 6a547762.

**Symptom.** They dropped a message as malformed, with `refill: a report has scope 4`.

**Cause.** Partly traced, by reading the code. Scope 4 is `scopeChild`, a matchmaker's report to its parent. Commit 6a547762 and later ones accept it, so only a daemon of commit 4c224661 writes that line. `election.updateRoles` selects parents only from cluster version 5 on. So a sender at version 5 had a link to a daemon of 4c224661. We do not know how that came about.

**Tried.** Only that reading. The simulator runs no older release.

**Next.** Repeat the upgrade with both releases, and compare the time of that line with those of the raise and of the daemon's own upgrade. If a raise without `--force` came first, its check has missed a host.

**Test.** None.
