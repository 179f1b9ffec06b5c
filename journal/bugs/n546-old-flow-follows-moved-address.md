# N546: an old flow followed a moved address

**Found by.** A model acting as a tester, on commit 6a547762.

**Symptom.** After a static move, the next holder on another host received 8 to 30 datagrams of the previous holder's masqueraded stream.

**Cause.** Only a local request waited for the deletion of an address's conntrack entries. After a grant, they went within 100 ms plus a dump, or later if the daemon stopped.

**Fix.** Each address in the queue of flows has the hold `flows`, and `Relinquish` refuses it. Every transfer, for a claim, an order, a leave or a listed holder, first triggers the deletion and goes on when it has ended.

| Option, not built | Why not |
|---|---|
| A hold that forbids transfers | It delays each move by the flows' retention, up to 20 s, and hides the addresses from a nearly full fleet's orders. |
| Delete inside `Relinquish` | That runs on the event loop, and a dump of 100,000 flows takes 200 ms. |

**Tests.** `TestAddressLeavesTheHostOnlyAfterItsFlows`, `TestClaimAndLeaveTriggerTheDeletionOfFlows`, the mutation `transfer-ignores-flows`, and the rule `delete_flows_first` of `model/retention`.

**Cost.** The transfer of an address that was released in the last 20 s waits for one netlink call, or for up to two dumps of the conntrack table if its flows are not listed yet. Other transfers do not wait. That wait caused [N669](n669-orders-wait-for-flows.md) and [N673](n673-leave-during-flow-deletion.md).

[N119](n119-udp-flow.md) has another cause: there the daemon cannot tell which flows are its own.
