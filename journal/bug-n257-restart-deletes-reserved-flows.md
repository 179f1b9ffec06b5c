# N257: each restart reset the connections to a reserved address

A model acting as a tester found it. The address had once had an allocation, and was then reserved for another machine. Masqueraded connections to it were reset 10 to 20 s after each restart of its owner.

**Cause.** The replay of the log gates a released address again, and the fix of [N119](bug-n119-udp-flow.md) then deleted its flows if the host owned it. A host also owns its reserved addresses.

**Fix.** A reserved address that was gated before the first scan keeps its flows.

**Test.** `TestRestartKeepsTheFlowsOfAReservedAddress`.

**Cost.** If a reserved address is released, and the daemon restarts before the next scan, its old flows remain.

**Still open.** The expected failure for that is `TestFlowsOfAReservedAddressEndIfARestartPrecedesItsPass`. No further fix was attempted.
