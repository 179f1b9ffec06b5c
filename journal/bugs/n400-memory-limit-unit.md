# N400: a memory limit with a wrong unit passed the chart's checks

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer confirmed that Helm accepts the value.

**Symptom.** `256m` is a quarter of a byte. With that as the request and the limit, `helm upgrade` succeeded. Such a pod cannot start, which leads to [N74](n74-halted-rollout-deletes-daemons.md).

**Cause.** The pre-upgrade hook tries only larger requests.

**Fix.** The chart refuses a memory limit below 4 MiB. That also covers an installation, `--no-hooks` and Argo CD.

**Failed attempt.** The hook also tried a lower limit. The test nodes enforce no limits, so that could not be tested. The hook's command also needs far less memory than a daemon, so it would catch little more. A limit that is only too small for the daemon belongs to N74.

**Test.** `TestChartRefusesAMemoryLimitWithAWrongUnit`.

**Cost.** None.
