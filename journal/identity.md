# Seeds, clones and old disks

## Problem

On commit 4aa8a3e, ordinary operations gave duplicates. The tests in `test/cluster/identity_test.go` and `endpoint_test.go` show it when they run that commit's daemon; each of these failed in 3 of 3 runs:

| Test | Result on 4aa8a3e |
|---|---|
| The only seed is reinstalled, then `init` | A second cluster ID |
| `init` without seeds | Accepted |
| A clone of a running host | Serves under the original's identity |
| A restored image whose network is 1.5 s late | 5 duplicates in 5 allocations |
| An hour-old image, cut off | Serves |

## Founding

| Option | Result |
|---|---|
| Require `--cluster-id` | Complete, but not a default: the ID does not exist before `init`. Built as the second line of defence. |
| Every member probes every seed at a fixed interval | 1,800 handshakes per interval on a healthy seed, and no idle fleet. Not built. |
| A few voters probe | Fails when those few are down, and needs every voter to have the same seed list. Not built. |
| Probe only seeds that are no members, at a per-host rate of 1/N | Chosen. A healthy fleet sends nothing, and a dead seed costs 4 dials a second. |

The overlay already redialed a dead member's endpoint, and the reinstalled host already received that hello. It only lacked the dial back. That also works when the members are old daemons.

`init` first listened for 3 s, on the guess that a member redials every 0.8 s. The test on real daemons then founded a second cluster in one run. The redial interval is 3 s ± 25% after a dial that was accepted and then failed, which is the likely cause: a daemon that is being killed can still accept. The period is now 5 s.

A seed's name with several records used to be one seed, reached at any record. A host that reached itself never dialed that seed again, and two `init` calls could have disjoint acceptors. Each record is now a seed. The cost is that `init` needs every record to answer.

## Clones

| Option | Result |
|---|---|
| Flood a claim after each boot | A fleet-wide power loss makes 1,800 floods. Not built. |
| Replicate a boot counter | Needs a quorum write per boot, and cannot tell a clone from a reboot while the original is silent. Not built. |
| Refuse a second link to one node ID | Locks a rebooted host out until its dead links time out. |
| Challenge the old link | Chosen. It costs a restart nothing, since its old links are closed. |
| Probe the previous endpoint | Chosen too, for an original that is paused or has other peers. |

An inbound hello is no proof that a rival lives: it may be a delayed one of the host's own previous process. Only replies count.

The simulator found three holes in the first version (simulated):

1. 16 of 6,000 schedules: a clone booted cut off, so its probe failed. After the heal, peers without a link to the original confirmed it. The probe now runs again after the first link.
2. 1 of 12,000: a clone of a paused host served after 5 s without having probed. The previous endpoint came only from the member table, where a recent joiner has no row. `last-alive` now holds it too, and the schedules have not shown the case since.
3. 1 of 20,000: an image with a recovery's promise closed all links at start, and the canceled probe counted as "nobody there".

After those fixes, 130,000 schedules had no duplicate. 18 failed otherwise: 9 in refill, 3 on a claim that overtook the address plan, 4 on a second recovered epoch after every holder of the first was destroyed, and 2 in membership's liveness.

A clone that meets the peers while the original's daemon is stopped takes the identity over, and the original then finds its own state stale. No peer can tell that from a reboot. The original raises the conflict alarm.

## Old disks

- **Where to stop the votes.** A check in each handler would have to be repeated in every new protocol. One decorator of the network holds all messages instead. It holds them for 2 s and does not drop them, so that a reboot does not cost a retry interval.
- **Where to keep the time.** A log entry would keep a cluster of version 1 from rolling back, and cost an fsync every 30 s. The log's own modification time is refreshed by a boot, so a second boot would make an old image look recent. A separate file, touched only while the host may allocate, has neither problem.
- **The disk serial** is a separate file because the header of format 1 has no free field. Logical volumes get none: replacing a mirror's disk would cost the identity.

Restored images and clones are injected only into a healed, idle simulated cluster. Among other faults, the peers that they reach may be as outdated as they are, which is one of the stated assumptions.

## A changed address

The endpoint is copied into several components at start. Reopening the instance updates all of them through the path that a restart already tests. Requests get `not_ready` for the duration of that restart.

## A seed with a genesis and no member table

Six schedules in 4.6 million left a reinstalled seed `joining` for ever. It had stored the genesis and crashed before the member tables were synced. Its only seed was itself, and it ignored the members' probes because it had a cluster. A host now dials back until it knows a member.
