# N669: starts were refused while their donor read its conntrack table

**Found by.** A model acting as a tester of the fix of [N546](n546-old-flow-follows-moved-address.md), which caused it.

**Symptom.** In a full block, a host with 200,000 conntrack entries released 30 addresses, and 15 others started 2 containers each. 8 to 37 of 240 starts got `no_space`.

**Causes.**

1. Nothing withheld the addresses of a transfer that waited for the deletion of flows. Each order during that wait selected the same ones, and all but the first got an empty grant.
2. The waiting addresses counted as free, so the last released ones stayed in the quarantine until the others had left. They then waited for a further dump.

**Fix.** `Sender.CollectQueued` includes the waiting addresses, so orders, returns and a leave treat them like those of a queued export. A transfer that must wait requests a scan of the unscanned releases at once.

**Failed attempt.** The first part alone left 4 refusals of 240. A trace of the simulator, which can now place the hold (`Kernel.FlowDeletionTime`), showed the second cause.

**Tests.** `TestOrdersDuringADeletionOfFlowsSelectOtherAddresses` and `TestStartsOnOtherHostsWaitForOneDeletionOfFlows`, one for each part.

**Cost.** At most one earlier scan for each transfer that waits. In three runs of the tester's case on 3 cores, no start of 720 was refused. The median took 0.50 to 0.69 s and the slowest 1.06 s, against a median of 21 ms before the fix of N546.

**Still open.** The wait is up to two dumps after the scan, at about 0.2 s for 100,000 entries. In the simulator, starts succeed with a wait of 1.1 s, and a few are refused with 1.4 s. `TestStartsOnOtherHostsOutlastASlowDeletionOfFlows` is the expected failure.

**Failed attempt.** With a request's wait raised from 1.5 to 4 s, the simulator reported a start that was neither served nor refused within the promised 2 s, in this test and in `TestOneHostAllocatesAllOfAPoolAndIsThenRefused`. That holds for any design that reads the table: the address must not move before its flows are gone, so a read that outlasts the request's wait leaves only a refusal. The options below could at most raise the size at which that begins.

| Option, not built | Why not |
|---|---|
| Undo the fix of N546, or end the wait after a timeout | The next holder would receive another container's datagrams, which is worse than a refusal that a retry ends. |
| A second, concurrent dump for a waiting transfer | It halves the wait at best, and a host with many releases would run one for each scan. |
| A kernel filter for flows with NAT | On a host that masquerades, that is most of the table. |
