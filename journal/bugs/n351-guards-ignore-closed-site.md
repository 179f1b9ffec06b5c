# N351: during an unfinished `recover`, the guards ignored a silent survivor

**Found by.** A model that acted as a tester, on real daemons. a80d4a5 has the bug too.

**Symptom.** `recover` had closed a site, and waited for its cut-off survivor. `import --finish`, `unreserve` and `block add` succeeded without naming a host, and a container got the address of one on the survivor.

**Cause.** A survey expects only the members of open domains. The guards took an empty list of silent hosts for a complete fleet.

**Fix.** These commands and `cluster-version raise` are refused until the recovery has finished, unless `--skip-silent` or `--force` is given. Asking the closed domain's known members would not suffice, because it may have others. `reclaim` now counts those members as possible successors of a declared host of another site, unless `--skip-silent` is given.

**Failed attempt.** Counting them like any other silent member stalled 6 of 3,000 schedules. A survivor's former row looked like its successor, while the recovery waited for its reclaim.

**Tests.** `TestCommandsWaitForTheSurvivorsOfAClosedSite`, `TestReclaimWaitsForASuccessorInAClosedSite`, and the mutations `guards-ignore-closed-site` and `reclaim-ignores-closed-successor`.

**Cost.** A block that is added during a recovery needs `--skip-silent`, as it does before the closure.
