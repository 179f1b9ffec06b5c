# N534: a change of the host's address ends `drain` (open)

**Found by.** A model as tester, with real daemons of commit 6a547762.

**Symptom.** A drained host without `advertise` gets another IP address. It collects free addresses again, although its daemon has not restarted.

**Cause.** The drain is only in the memory of the node. After a change of the address, `Daemon.restartInstance` creates a new node. By the code, restoring a deleted runtime directory has the same effect.

**Next.** Keep the drain in `Daemon`, and apply it to each new instance before that connects to its peers. No fix has been tried.

**Test.** `TestDrainOutlastsAChangeOfTheHostsAddress` is expected to fail. It calls `restartInstance`, and changes no interface.
