# N566: a refill report of "scope 4" was dropped during an upgrade

**Found by.** A model, in the logs of three daemons during an upgrade to commit 6a547762.

**Symptom.** They dropped a message as malformed, with `refill: a report has scope 4`.

**Cause.** Scope 4 is a matchmaker's report to its parent, which commit 4c224661 does not know. A host that gets totals from a former matchmaker withdraws both its own report and that one, and did so at every cluster version. The dropped message withdrew a report that had never been sent, so the only harm was the warning. An earlier guess, that a raise had missed a host, was wrong: no raise is needed.

**Reproduction.** The testbed's preset `upgrade` with 100 daemons, one run each. `--departures-per-hour 30000` replaces 334 hosts, and so many matchmakers. It also overloads the fleet: the first such run failed four verdicts, and the other two were stopped before theirs.

| From | To | Departures | Daemons with a "malformed" line |
|---|---|---|---|
| 4c224661 | 6a547762 | Default | 0 |
| 4c224661 | 6a547762 | 30,000 | 4, all with this one |
| 4c224661 | With the fix | 30,000 | 0 |
| 6a547762 | Just before the fix | Default | 0 |
| 6a547762 | With the fix | 30,000 | 0 |

**Fix.** Below cluster version 5 a host withdraws no report to a parent.

**Test.** `TestStrayTotalsWithdrawAParentReportOnlyFromVersion5` fails without the fix.

**Cost.** None.
