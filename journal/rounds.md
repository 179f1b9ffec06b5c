# The cost and timing of a round

## Problem

A site runs about 100 rounds an hour, every host stores every domain's epoch, and an idle fleet must be silent. The rules say what a round computes, but not who starts it, how long it waits or how its result is encoded.

## Decisions

**Active rows hold no interval.** By the rules, each round changes `last_answered` and `last_eligible` of every responder, which makes a delta as large as the table. Both follow from the epoch number, so they are derived. `BenchmarkApplyDelta`, one run on a busy machine, suspending one member:

| Members | Whole epoch | Delta | Time to apply |
|---|---|---|---|
| 900 | 47 kB | 24 B | 7 µs |
| 10,000 | 529 kB | 24 B | 62 µs |

The delta's checksum is a sum of row hashes, so verifying it does not read the unchanged rows.

**The poll is the Paxos prepare request.** A round takes two round trips instead of three. Ballots end in a random number, not in the host's ID, so a coordinator needs no durable state to keep them unique.

**A round always decides an epoch**, even one that changes nothing. Ending such a round silently would need a further message to tell the other voters that their reason is gone. The empty delta is under 20 bytes. The first back-off between such rounds started at 80 ms, and a trace showed a two-host site deciding four empty epochs in five seconds of a split; it now starts at 2 s.

**The poll waits for hosts that were declared destroyed.** Skipping them would save about 1.2 s per reclaim, but a live host could then lose the race to refute false evidence. Only a host that gave the evidence itself is not awaited.

**Refutations are listed in the epoch.** Every voter holds the evidence, and only the coordinator sees the answer. Without the list, each of the other voters would try again with evidence known to be false.

**Evidence is volatile.** Its source repeats it and reports success only when an epoch shows the host fenced. Durable evidence would turn a refused declaration into a queued one.

**A silent third voter is kept** when there is no replacement. The original rule allows only active voters, but two voters need the same majority as three and tolerate no failure. Safety does not depend on who the voters are.

**A decided epoch can complete a first admission.** The original rule completes it only by acknowledgements, whose one effect is to guarantee a row within two epochs. A host that sees its row has that already.

**Timers grow only on proof that they are too short.** At first a poll's timeout grew with each failed round, while the other voters' wait did not. After a long split they preempted every round that had to time out on a dead member, and no epoch was ever decided (5 of 30,000 schedules). A coordinator now sends heartbeats, a late reply continues its round, and timers double only after a late reply or a message from a preempted round.

**Nobody becomes a voter unknowingly.** In 2 of 500,000 schedules, orderly leaves destroyed another domain's quorum: a new domain named neighbors that had not been asked, and a round borrowed hosts that had answered and then left. A founder is now the only first voter, and an invited host waits for that round before it leaves.

## Results

Simulated before the last two decisions, with `BenchmarkFleet`: 1,800 hosts, the operation in a site of 900, a fence hook that answers at once, worst of seeds 1 to 3.

| Operation | Virtual time | Epochs | Bytes per host |
|---|---|---|---|
| One host joins | 0.02 s (0.21 s in an earlier run; the request is delayed by up to 0.27 s) | 2 | 2.5 kB |
| 300 hosts of a new site join | 0.91 s | 2.7 | 248 kB |
| A voter leaves | 0.90 s | 4 | 6.9 kB |
| A member is destroyed, until another site sees it retired | 8.0 s | 4 | 6.7 kB |
| The same for the first voter | 8.9 s | 4 | 8.4 kB |

The last two include detecting the failure and two polls that wait for the dead host.

## Faults that testing found

All three were duplicates after a rollback of a disk image.

1. A founder restored from before `init` adopted its share from epoch 1 before the ring arrived with its later grants (3 of 8,000 random schedules). The wrong guess was that only joiners need a complete replica before they take an identity.
2. The regression test for that fault still failed: the first peer lacked the last grant, because gossip had not reached it. A rebooted host now waits for two members. That narrows the window and does not close it: the proof needs a peer that has the record.
3. Once the recipient coalesces a grant, no record by the donor remains. The loss of an adopted address is now a proof too. It applies only after a reboot, so that one host's fault cannot cost another its identity, and a record of a later generation counts only when the epochs are complete, because it may be a takeover after false evidence.
