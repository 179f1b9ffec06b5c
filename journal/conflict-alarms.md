# Conflict alarms

Equal versions, or a ring that gives an adopted range to another host, follow only a broken assumption. Stopping allocation is simple. The decisions were how the other host finds out, and how the alarm ends. They rest on reasoning and scripted tests, not on measurements.

## The winner may never see the conflict

Gossip forwards only records that change a ring. The losing record stops at the first host that has the winning one, so usually only the loser notices. Flooding conflict reports was rejected: it needs durable, replicated state with its own end condition. Instead, the loser claims every address that its containers hold from the ring's owner, naming the container. The owner either grants the address, which repairs the ring, or holds it too, and then both hosts know both containers. False evidence takes the same path, so there is one mechanism. The owner's alarm needs no storage: the loser repeats its claim every 10 s, and the alarm expires after 30 s.

## Ending a quarantine

| Option | Verdict |
|---|---|
| A timeout | Unsafe: the other owner may be cut off and allocating for any time. |
| The winner rewrites the range at a higher version | Hides the conflict from the loser's operator and frees addresses that the loser may hold. |
| The other owner is retired, a later record replaces both, or the operator clears it | Chosen. |

A quarantine is stored as a span and a version, like a pending export. Neither needs a marker in the allocator: `Start` computes the usable addresses from the ring minus both, and a test restarts from every prefix of the log.

## The barrier must precede the observers

The first version merged an authored record and then raised the log barrier. The replica's observers run inside the merge, and one that sends a causal message flushes gossip, so the record could leave before its fsync. `Replica.WriteRecords` raises the barrier first. This was found by reading the code, not by a failing run.

## The end of a quarantine is not a new adoption

The first version applied the adoption rule again when a quarantine ended. If the donor had left in the meantime, the range went to the pool while a local container held one of its addresses, and the takeover made that address free on another host. Reading the code revealed it, and `TestEndedQuarantineDoesNotPoolAnAdoptedGrant` reproduced the pooling. A quarantine now records whether the range was adopted. Exempting only held addresses from pooling needs no new field, but would leave them neither adopted nor reclaimable.
