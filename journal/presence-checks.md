# A slow host is not a gone host

## The problem

Fixed timers decided that a host was absent: 1.2 s for a poll, 1.5 s for `reclaim`, 2 s for `recover` and 3 s for a survey. The manual supports a round trip of 2 s, and a host may serve with slow syncs. Models that acted as testers showed [two](bugs/n475-reclaim-accepts-a-distant-host.md) [duplicates](bugs/n476-hook-reclaims-a-connected-host.md), a [third](bugs/n477-refuted-report-stays-evidence.md) through a refutation that left no record, and [two](bugs/n527-distant-site-stays-suspended.md) [hosts](bugs/n528-slow-disk-blocks-reclaims.md) that stayed suspended for good.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Longer timers | A new connection takes three round trips, and its hello waits for a sync. So they would need over 10 s, for every dead host. |
| A round trip measured when a link opens | The delay of an open link can change, as in the testers' scripts, and it says nothing about the disk. |
| The coordinator dials the silent host with a long timeout | It costs each reclaim 2.5 s, and misses a host that only others reach. |
| An echo wave over the fleet | It needs no timer, but every reclaim waits for the fleet's slowest link and for each paused host. |
| **Ask who has a link to the silent host** | Chosen |

## The rule

The transport ends a link whose peer has stopped, within 3.5 s, or 7 s for a pause. So **silence counts only once no reachable host has a link to the silent one**. `overlay/presence` floods that question. The hosts with such a link answer, and are asked again until the host has answered or their links have failed. The origin's neighbors and both ends of the links between the sites answer too. The check is complete when they have, and twice the longest measured round trip has passed. A caller waits at most 12 s, and then still fences no host that is not absent.

The check starts before the caller's own timeout, so an absent host delays nothing. It has a side effect that matters: the silent host's own report gives the origin a reverse path. The repeated poll then follows the gossip links, instead of waiting 6 s for a new connection.

Old daemons close a link on which an unknown kind of message arrives without a summary, so the flood needs cluster version 6. Below it, only the asking host's own links count.

## What failed

- **The coordinator did not check itself.** With syncs of 2.5 s it missed its own poll, and fenced itself.
- **Checking every silent host of every poll.** A host that has just died keeps its links for 1.5 to 3.5 s. With one replacement a second among 28 hosts, the rate of rounds halved, and `recover` finished within 2 minutes in 1 of 8 seeds instead of 8. Three changes brought that to 5 of 8:
  - A poll checks an active member of the coordinator's own site only once it has been re-admitted or has answered late. So a slow host is suspended once, which is harmless.
  - The second poll of a recovery step takes its timeout from the round trips of the first.
  - The report of a witness that has itself gone silent lapses after 1 s and two round trips, instead of 7 s. Against evidence it keeps 7 s.

  After that measurement, idle links also stopped counting except against evidence.
- **An extended poll repeated itself only to connected hosts.** It then ended 6 s after its quorum, without asking a host that had booted meanwhile. That host was a restored disk, and the round decided an export that it had forgotten. An existing scenario showed the duplicate. Each late answer now causes one more repetition.
- **A reply's sync was tried once.** A sync of over 1.5 s times out before it completes, so the answer was dropped. It is now repeated, as a link's is. We found this by reading.
- **The 15 s of `leave` covered all its rounds.** With both limits at once, one round takes about 8 s. An epoch, or a round that is still running, now restarts that timeout up to three times.
- **A report expired although its witness had not been asked again.** A poll with long timeouts then [suspended a linked host](bugs/n622-slow-member-alternates.md).
- **A host could declare itself destroyed,** as when the hook of a suspended voter reports that voter. The voters took the notice for a leave, which skips every guard. The campaign found it.

## Cost

Simulated: three sites of 60 hosts and one of a single host, 6 seeds, commit f6726859 against this change. The traffic is that of the whole fleet, from the host's death until 5 s after its retirement.

| Case | Mean time before, after | Worst before, after | Frames before, after | kB before, after |
|---|---|---|---|---|
| Fence hook, from the death | 4.45 s, 4.59 s | 6.58 s, 6.58 s | 6,811, 7,750 | 631, 719 |
| `reclaim --destroyed`, from the command | 5.90 s, 5.90 s | 5.92 s, 5.92 s | 19,301, 22,193 | 2,079, 2,353 |
| Fence hook, the single host behind 2 s | 5.40 s, 5.40 s | 6.27 s, 6.27 s | 4,993, 7,267 | 435, 763 |

An idle fleet sends nothing more. A round lasts as long as its slowest member needs, and a command waits up to 7 s for a host that has just been paused. Nothing was measured among thousands of hosts.

## Timers that remain

- Probes that only report, such as those of a split, and those that retry, such as a joiner's, keep their timeouts.
- A request for space is refused after 1.5 s, because the refusal is promised within 2 s. So a host behind a round trip of 2 s allocates from the share that it gets in advance.
