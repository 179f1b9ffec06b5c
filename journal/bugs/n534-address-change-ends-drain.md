# N534: a change of the host's address ends `drain`

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** A drained host without `advertise` gets another IP address. It collects free addresses again, although its daemon has not restarted.

**Cause.** The drain was only in the memory of the node. After a change of the address, `Daemon.restartInstance` creates a new node.

**Fix.** The [drain](../drained-hosts.md) is in the log's identity record, with who has requested it. So it also outlasts a restart, which would otherwise make the host a voter again after `drain` had returned.

**Tests.** `TestDrainOutlastsAChangeOfTheHostsAddress`, which calls `restartInstance` and changes no interface; `TestDrainOutlastsAPowerLossUntilItIsCanceled`; and `TestAutoscalerTaintDrainsTheDaemon`, in which the taint goes while no agent runs.

**Cost.** A restart no longer ends a drain, so an operator must run `drain --cancel`. A rollback to commit 6a547762 ends it.
