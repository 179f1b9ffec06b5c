# The deterministic simulator

## Problem

The rules of the ring and of membership had been checked in an abstract model, without disks, restarts, bootstrap, deltas or timers. The shipped code has all of those, and one duplicate address breaks traffic silently. Real processes run in real time and cannot replay a failure. All figures here are simulated. CPU times come from a shared 32-core machine that was oversubscribed throughout.

## Bugs found in the product

A seed reproduces only at its own commit, because any change in the use of randomness gives another run.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Seed 286, shortly after 8a84d52 | Two values for one epoch | Lost voters had decided an epoch that no surviving disk held, and `recover` reused its number. | e725800: a recovery skips 65,536 epoch numbers and generations. |
| Seeds 5683 and 16873, just before 739fae1 | Duplicate | A founder booted from a disk image taken before `init`. It had no identity, so it skipped verification, and adopted its original share from epoch 1 before the ring arrived. | 2b6edda, 2bb0151: verify any restored state. |
| Seed 6187, just before 739fae1 | Duplicate | A host granted an address after its image was taken, and the recipient coalesced it. No record by the host remained to prove the image old, so it served, and still listed an old allocation of that address. | a01e2c7: losing an adopted range after a reboot proves stale state. |
| The test that replaces every host | Two sites never reconnect | During a split, each side replaced every host that the other knew. Hosts with links never dialed the seeds. | a7e8760: dial the seeds while a site is unreachable. |
| Seeds 912, 7341 and 18041 at 316862c | An idle cluster never stops sending | Two sites each overestimated the other's free space, and exported one range back and forth every 3 s. | 78a02a2: the donor's domain can veto balancing. |
| Seeds 3043, 7151, 7940 and 18662 at f921fd2 | No epoch is decided although a quorum is connected | After failed rounds a coordinator waited up to 9.6 s for a dead member, but other voters preempted it after 2 s. | fea5e5c: coordinators send heartbeats. `TestRoundsRecoverFromALongBackoff` fails before that commit. |
| Seed 498683 at 63c2bd2 | Orderly leaves destroy another site's quorum | Two hosts answered a poll that invited them to become borrowed voters, then left. The round was decided afterwards and named both. | 2d48677: no host becomes a voter without its knowledge. |
| Seed 321108 at 63c2bd2 | The same | A new domain named the founder's neighbors as voters, and one left before it heard of the domain. | 2d48677 |
| Seed 448378 at 3993585 | `leave` is refused forever as "in progress" | A leave completed, the sync before its reply failed, and the node kept its in-progress flag. | The flag is always cleared. |

The two checks that look least like safety, a minute of silence and "no `recover` unless a host has vanished", found three of these. The two lost quorums appeared once each in 500,000 schedules, after the first 300,000 had passed.

## Mistakes in the harness

- The first answer to seed 286 was to excuse it: a second value was allowed after `recover` if only destroyed hosts had seen the first. That needed witness lists, and then an exception for witnesses that lost the value in a crash. The product's fix made the exception unnecessary, and the check now has none.
- A rollback to an empty image gave the machine a new node ID, and the inventory never reported the old one as gone (seed 119).
- Silence was demanded while the operator still had work to do (seeds 1511 and 6587), and of a last surviving host, which is meant to keep dialing its seeds (seed 19). Such a host may now dial but not send.
- The operator did not repeat a `recover` that had failed after freezing a domain (seed 7242).
- The first regression test for the preemption bug passed on the faulty commit. Repeated evidence did not end the back-off, whereas new admissions did.

## Decisions

**Check adoption, not only allocation.** Two containers share an address only if the workload happens to allocate it on both hosts. The ledger instead fails as soon as two hosts have adopted an address, or a durable record supersedes an adopted one. The scripts for the near misses therefore need no allocations at all.

**A local change counts once it is durable.** A host may write a version, crash before the sync, and write another with the same number. That is harmless, since no frame left. A change enters the global history when its entry is durable or when it arrives over a link, so sending before the barrier is still detected.

**No heartbeat events.** A link's failure time is drawn when it becomes impaired. An idle cluster then has no events, which makes the check for silence free.

**Cost.** A schedule has 2,300 events, covers 100 virtual seconds and takes 8 to 13 ms depending on the machine's load: 2.3 to 3.5 core-hours a million. The first version took 14 to 24 ms with 10 to 49 actions; skewing the count toward short schedules gave nearly all of the gain. In the profile, CBOR takes 29%, memory allocation 25%, the checks after each event 5% and the event queue under 2%, so little is left to gain in the harness. With hundreds of containers per host, checking all of them on every release was 62% of a run; only the released offsets are checked now.

## Rule removal

All 40 mutants are detected. The scripts detect 34, and 2,000 random schedules detect 27.

| Detected by | Mutants |
|---|---|
| Scripts only | Nine membership and ownership rules that need a rare order of faults (among them retiring a round after fencing, polling the previous voters, and excluding a destroyed sender), a grant to a suspended host, an admission that keeps the interval, a generation that ignores the checkpoint, an acceptor that ignores its promise |
| Random only | Sending before the barrier, a grant without the barrier, a vote without the log, a grant without relinquishing, half as a majority, a recovery without freezing |

The mutants also measured the random schedules. The first version missed `no-blockers`, the plainest duplicate of all, in 300 schedules: it needs a grant, a cut around two hosts, a destruction and evidence, in that order. Two compound actions were added (f730f9d): one interrupts a transfer, and one holds back a message type so that other faults fall inside a protocol step. `no-blockers` then failed at seed 152, `takeover-ignores-exports` at 157 and `intervals-exclude-ends` at 235.

Two removals caused no violation, and are not in the list. Both rules stay, because they stop space from taking a detour.

| Rule | Why its removal is not observable |
|---|---|
| A suspended host does not grant. | It grants only to a host that is eligible under its own newest epoch. That host either knows of the suspension and pools the grant, or has an interval that overlaps the donor's and blocks its retirement. |
| A voter refuses a fenced sender's write. | Delivery is causal, so the sender learns that it is fenced before it reads the acknowledgement, and drops its exports. |

Fencing and retiring in one round is detected only with evidence that is slightly premature. With true evidence the donor is dead before the poll and cannot count acknowledgements. Its script lets the daemon run on for a few seconds.

## The week of 1,800 hosts

| Option | Result |
|---|---|
| Complete nodes, with the departures of each hour in one batch (316862c) | Ten minutes of the split alone took 76 s, so its 24 hours would take three. The time goes into redialing unreachable sites, which batching does not reduce. Batches also hide the overlap of deaths and late evidence. Removed in f921fd2. |
| Shipped membership, ownership, allocator and replica over an ideal causal network, one goroutine per site | 8,391 separate departures in 30 minutes at low priority, 38 CPU-minutes. Chosen. |
| Complete nodes, 180 hosts, the same 50 departures an hour | Kept as `--complete`, since it covers the overlay and the supply. |

In the ideal run the ring grew from 1,802 to 2,752 ranges. That is a property of its fixed transfer policy, which returns no fragments. With the real supply the 180-host ring stayed between 300 and 381 ranges after the first day.

## The operator's record of `recover` calls

A campaign of 1,008,000 schedules had one liveness failure, seed 2487029. Two `recover` calls overlapped. The older one froze the domain again after the newer had succeeded, then failed with an error that says to run `recover` again. The simulated operator had forgotten that call, and so never did.

The first repair kept every call without a reply, and failed 0.3% of all seeds: a call whose daemon has crashed never gets one. The second dropped only calls from before the heal, and failed seeds 2393340 and 2106552; in the first of those the daemon left the cluster during its call. The operator now keeps a call exactly while its daemon runs. No check changed, and none of these failures was a safety violation.

## Results of the first release

`make campaign FIRST_SEED=2000001` has no violation in its million schedules, which cover 2.3 billion events and 26,500 virtual hours, at commit `aff4d70`. It takes about four core-hours.

`make simulate-week`, at commit `f935ef6`:

| Hours | Stranded addresses, of 1,048,576 | Member rows, for 1,800 hosts |
|---|---|---|
| 0 to 48 | 1,152 to 7,338 | 1,801 to 1,810 |
| 48 to 72, split | 1,152 to 9,308 | 1,801 to 1,812 |
| 72 to 120 | 1,152 to 7,643 | 1,801 to 1,812 |
| 120 to 168 | 1,152 to 8,896 | 1,801 to 1,812 |

Samples are a minute apart, over 8,391 departures. With `--complete --hosts 180` there were 180 to 190 member rows all week.

## Non-voters, reused machines and loaded restores

With at most 12 hosts nearly all voted, and no name or machine ID was ever reused. Sites of 25 hosts would have multiplied the cost of a schedule, so half of the seeds limit a domain to three voters instead. On a shared machine, one run each, a schedule took 42 ms of CPU before these actions and 45 ms after.

Planted bugs, in the seeds from 1:

| Removed rule | First seed with a duplicate |
|---|---|
| A refuted report is void. | 17 |
| Only a confirmed witness confirms at once. | 19 |
| A report counts only for a verified host. | 107 |
| A non-voter's answer carries its unreported records. | 327 |
| A name is no evidence. | 633 |
| A non-voter raises the log's barrier before it answers. | None of 3,000. Its first answer under an epoch raises the barrier anyway, by logging that answer. |

Having non-voters was not enough: the fourth bug survived 3,000 schedules, because gossip delivered the grant before the round needed it. It fell only to an action that keeps peers from pulling the recipient's ring.

Restores under load found a real limit. An export that a voter stores but no ring shows yet proves nothing about the restored disk, so the host allocates the address and the next round gives it away. A downtime of 15 s did not hide it: in one schedule the host's absence cost its site the quorum, so no round ran. Detecting it would need the voters' stored writes at every boot. It is now a stated assumption, and the schedules stay within it.

Tests that pinned a failing seed were replaced by scenarios. Each new action changes every schedule, so they had stopped testing their faults.

After the rounds were redesigned, no schedule detected `paxos-ignores-promise` or `omit-pending-export`. One schedule in six now has an action for each (`schedule/quorums.go`), drawn from a generator of its own so that the others stay as they were. Of the first 700 seeds, 37 detect the first mutation and 4 the second.

**A dial must cross a depot's queue.** Seed 920073345 failed, because rings differed 30 s after the heal. A host with a fast clock dialed 97 times a second, and the depot's uplink held 34 s of packets at the heal. We first blamed the link, which drops nothing. But 88% of those bytes were first flights of TLS, which the simulator sent without TCP's handshake through that queue. A real dial times out behind it, and sends none. The simulated one now does too. With only that change, the queue stays under 2.5 s and the seed passes. No check has changed. One seed of N567's second expected failure then had no refusal, so that test now fails while any seed has one.

**The operator must not ask the code under test.** For a while, `hasLostSiteQuorum` called the verifier's own rule. A model as tester made that rule always false, and no schedule reported the stall. The harness has its own rule again. In schedules with drains, it still asks the verifier whether a confirmed witness is enough.
