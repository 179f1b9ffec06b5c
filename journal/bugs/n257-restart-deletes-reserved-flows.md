# N257: each restart reset the connections to a reserved address

A model acting as a tester found it. The address had once had an allocation, and was then reserved for another machine. Masqueraded connections to it were reset 10 to 20 s after each restart of its owner.

**Cause.** The replay of the log gates a released address again, and the fix of [N119](n119-udp-flow.md) then deleted its flows if the host owned it. A host also owns its reserved addresses.

**Fix.** A reserved address that was gated before the first scan keeps its flows.

**Test.** `TestRestartKeepsTheFlowsOfAReservedAddress`.

**Second fix.** That also kept the flows of a reserved address whose holder had ended just before the restart. A file in the runtime directory now lists the reserved addresses that have a local holder, from the reservation until they pass the gate. After a restart, those lose their flows. Writing it only in scans failed, because a reservation causes no scan. The test is `TestFlowsOfAReservedAddressEndIfARestartPrecedesItsPass`.

**Cost.** One small write when that list changes. An older release does not update it, so a rollback and an upgrade within one boot can reset such connections once.
