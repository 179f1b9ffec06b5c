# Causal delivery instead of ring payloads

## Problem

Four safety rules say that a message must bring ring state with it: a poll answer syncs the responder's ring to the coordinator, a voter stores the checkpoint before it accepts, a promise returns the checkpoint, and an export carries the records that it supersedes. A site of 900 hosts runs about 100 rounds an hour, and a ring can be 600 kB.

## Options

Costs are calculated, not measured; only the third option was built.

| Option | Cost of one round, 900 members | Notes |
|---|---|---|
| Each answer carries the ring | up to 540 MB at the coordinator | Rejected on arithmetic. |
| Each answer carries a digest, and the coordinator reconciles with every responder that differs | up to 900 multi-hop reconciliations, since under load most rings differ by the records in flight | A second copy of anti-entropy, inside the membership code. |
| Links are FIFO, and every hop flushes its unsent changes before it forwards a membership message | no bytes beyond ordinary gossip | The receiver's replica then includes the sender's. |

## Choice

The third. Membership messages carry only epoch numbers, and "store the checkpoint" is one call, `Log.RaiseBarrier`, because every replica change is already appended to the log.

The price: the gossip layer becomes part of the safety argument, and it must push every change on every link, which rules out a spanning-tree broadcast. The simulator therefore checks the guarantee on delivered messages, and the rule-removal test includes the flush.

## The barrier

Protocol code never waits for the disk. It raises a barrier, and the transport holds every later frame until the log is durable up to it. One mechanism gives save-before-send to grants, votes, answers and quorum writes, and a check and its log write are one step because the event loop is single-threaded. The allocator is outside that loop, under its own mutex, and shares only the log.
