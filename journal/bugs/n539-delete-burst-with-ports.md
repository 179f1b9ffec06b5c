# N539: a burst of DELs with published ports takes minutes

**Found by.** A model acting as a tester, on commit 6a547762.

**Open.** On 4 cores, 500 simultaneous DELs took at most 1 s without ports, and 4.7 s with 4 ports each. With 20 each they took up to 150 s, and 531 s of CPU. None failed. Four at a time, none of 150 DELs with 50 ports took over 5 s.

**Cause.** All containers' mappings are rules of one chain, one for each port. A DEL lists them all to find its own, and `hostport.runTransaction` lists them again after each commit that interrupts the dump. [N540](n540-port-range-stalls-scan.md), [N543](n543-port-range-costs-cpu.md) and [N544](n544-other-commits-fail-delete.md) have the same cause.

| Option, none built | Assessment |
|---|---|
| One chain for each container, and one rule for consecutive ports | It would fix all four. The plugin and the daemon of commit 6a547762 share the table during an upgrade or a rollback, and read only the shared chain, so it needs a migration in both directions. There was no time for that. |
| A file lock around each listing | A paused process would block every DEL, and other programs' commits would still interrupt it. |

**Test.** `TestDeleteDoesNotListThePortRangeOfAnotherContainer` is an expected failure. It shows the cause and not the duration, which depends on the load: beside 2,000 ports of another container, a DEL and an ADD make over 30 times as many heap allocations.
