# A host that is busy with a deploy

## Problem

An idle host met 10 ms, but the benchmarks omitted what a host does during a deploy. A start waited for a dump of the conntrack table on a nearly full host, and for two walks of all IPv6 routes in a large fleet. A DEL waited 30 to 50 ms for the kernel.

## Results

`benchmark-local --suites host` ran on 3 cores of a virtual AMD EPYC machine with Linux 7.3. **The cores were its own, but other tests shared the machine, its disk and the kernel's global network lock, at a load of 45 to 150.** The builds alternate. Each cell has three runs, as the median in ms and its ratio to the floor of that run.

| | 4c224661 | Now | Target ratio |
|---|---|---|---|
| ADD, nearly full, 100,000 flows | 288, 282, 286; 48, 41, 52 | 6.8, 7.0, 7.0; 1.19, 1.15, **1.28** | 1.25 |
| ADD with a TCP port | 69, 80, 77; 11, 12, 13 | 7.5, 7.8, 8.5; 1.38, 1.32, 1.26 | 1.5 |
| Dual-stack ADD beside 35,000 CIDRs, against one without | 42, 40, 41; 5.8, 5.4, 5.5 | 7.8, 8.3, 8.5; 1.10, 1.20, **1.37** | 1.25 |
| ADD on saturated cores | 27, 21, 24; 1.18, 1.10, 1.01 | 26, 26, 26; **1.08, 1.12, 1.08** | 0.9 |
| DEL | 35, 53, 33; 1.05, 1.09, 1.10 | 8.8, 8.0, 7.4; **0.26, 0.25, 0.24** | 0.15 |

Later, on 8 cores of an idle machine, 4c224661 alternated with 70c7a8a5, whose figures are in [the manual](../docs/local-performance.md#a-busy-host). 4c224661 took 261, 278 and 300 ms on a nearly full host; 35, 33 and 38 ms beside 35,000 CIDRs; 18, 15 and 22 ms on saturated cores; 59, 59 and 60 ms for a DEL; and 0.44, 0.46 and 0.55 ms at the socket. Its burst had a p99 of 7.6, 6.9 and 9.0 ms. In those runs 70c7a8a5 had 0.41, 0.39 and 0.46 ms at the socket, and 7.8, 7.4 and 8.5 ms in the burst.

Two rows are measured against a80d4a5, on 8 cores of that machine. The target of both is to be no slower, and **both miss it.**

| | a80d4a5 | Now |
|---|---|---|
| One allocation at the socket: median; its ratio to the floor | 0.43, 0.44, 0.44; 1.25, 1.28, 1.22 | **0.49, 0.48, 0.48**; 1.22, 1.32, 1.28 |
| 500 ADDs in 1 s: p99; the floor's p99 | 8.4, 6.4, 8.0; 5.9, 4.6, 6.5 | 7.0, **9.7, 9.0**; 5.8, 6.8, 8.2 |

In both, the floor was usually slower beside the present daemon too. Its background work is one candidate: in a profile, each ADD or DEL cost the route reconciler about 0.2 ms, mostly for the 16 route lookups of `listUplinks`, and the watch of containers' links 0.1 ms. a80d4a5 spent 0.02 ms on both. Their effect on a burst was not isolated.

The first row had worse runs too: 12.0 ms (1.79) against 567 ms during a peak of the machine's load, and 5.9 (1.35) and 8.4 (1.71) with a first version of the scenario. That version began each ADD when its DEL returned, so ours met a kernel that was still deleting the pair, and the floor's did not. Its rounds were also so short that 4c224661 had a median of 6 ms. Each ADD now begins 50 ms after its DEL.

Each change by itself. The figure for the alias is from a build whose first attempt at the next change still made one walk.

| Change | Measure | Before | After |
|---|---|---|---|
| Listing flows in advance | ADD, nearly full | 286 | 7.0 |
| The daemon dumps for a UDP port | ADD with that port, 100,000 flows, one run | 251 | 9.7 |
| The daemon deletes the pair | DEL | 35 | 8.0 |
| | ADD during 100 DELs a second, one run, against the floor | 1.05 | 0.96 |
| The alias before the link is up | Dual-stack ADD beside 35,000 CIDRs, against the floor | 1.8 | 1.01 |
| No walk | The same | 1.01 | 0.35 to 0.41 |

Two changes were not timed here: deleting the host's route first, whose prototype took a DEL's CPU time from 21.7 to 9.2 ms beside 100,000 IPv4 routes, and the [snapshot without a pause](bugs/n381-gated-releases-pause-requests.md).

## Conntrack entries

The kernel indexes flows only by their whole tuple, so finding those of an address reads the table: 0.2 s for 100,000. Only the deletion must know whether the same container gets the address back. So the daemon lists the flows of all queued addresses with one dump when one of them has passed the gate, and the request that reuses an address deletes its list.

- A nearly full host lists at once. Any other pauses for nine times the last dump, which also covers static addresses and small pools at a tenth of a core. The prototype listed only on a nearly full host.
- A dump can outlast a reuse, and then has the new holder's flows. An owner that has left the queue deletes nothing.
- The deletions at the end of the retention and after a move still make a new dump. Only a reuse misses a flow that began after the listing, which no rule of Ringlet can have translated.

A reuse within one dump of the scan [still waits](bugs/n236-reused-address-waits-for-conntrack.md).

## UDP ports

The port is unknown until the ADD, so its dump cannot run earlier. It runs later instead, in the daemon. A client that was already sending follows the mapping as soon as it did before, and the start no longer waits for that. The late dump spares the flows that have the current translation. A daemon begins with every mapped port, so a crash loses no deletion. Up to 1,000 flows, or without a daemon, the plugin still dumps before it returns.

## DEL

The phases of one `RTM_DELLINK`, as medians of 30:

| After | ms |
|---|---|
| Both ends have left their namespaces | 0.28 |
| The kernel announces it | 1.0 |
| The global lock is free | 1.6 |
| The call returns, after `rcu_barrier` | 20 |

A process cannot exit while a thread is in that call. So the daemon makes it, and replies after the first phase. Without a reply in 100 ms the plugin deletes the pair itself. The daemon deletes by index, so a late request cannot hit the next pair of that name.

| Alternative | Why not |
|---|---|
| DEL removes only addresses and routes, and the daemon deletes the links later (the prototype: 4.3 ms) | It leaves `eth0` after the DEL, and leaves links if the daemon stops. |
| Deleting in groups | Ten pairs hold the lock for 7 ms instead of 16, but each DEL would wait for its group. |
| A forked child of the plugin | Not built. It needs no daemon, but runs Go code after a raw fork, and leaves a process for init to reap. |

**The target is missed.** The floor was 28 to 33 ms here, so 0.15 allows 4 to 5 ms. A DEL of 6.6 ms, which was 0.22 times its floor, spent 3.7 on the start and the exit of the process, 0.6 on its input, its lock and netlink, 0.9 on the deletion, 0.15 on the spool and 1.1 on the durable release. So the target needs both waits to vanish. A prototype that released the address during the deletion reached 0.26 and 0.25, against 0.28 and 0.30. It was not kept, because a scan could then find the address on its interface, and a failed DEL would have released it. A DEL with a published port still takes 28 ms, because the plugin's exit waits until the kernel has freed its rules. The daemon could delete those too: list them, check the pair's index, and delete by handle.

## The walk of all IPv6 routes

`addrconf_notify` in Linux 6.12 walks every IPv6 route of the namespace, in all tables, for these events of an interface:

| Event | Walks unless |
|---|---|
| A change of the carrier, or any `RTM_SETLINK` that changes an interface that is up | IPv6 is disabled on it; or it is ready, and its MTU is below 1280 |
| Its MTU reaches 1280 | It is not ready |
| `disable_ipv6=1`, going down, deletion | Always |

*Ready* means that it is operational, and that a transmit queue has a queueing discipline. So the host's end gets its carrier with an MTU of 1279, loses its disciplines, gets its MTU, and gets the default discipline again. Only the children of `mq` can be removed without an event. That costs about 1 ms, mostly two expedited grace periods, so it applies from 2,500 routes. The interface keeps two transmit queues. The container tests of veth pairs, IPv6 and flows also passed with that threshold at 0. Before Linux 6.8 the carrier is handled in the background, so the walk will usually happen; no such kernel was tested.

This covers direct, VXLAN and BGP routes alike, which [a second namespace](vxlan.md#ipv6-routes-and-the-kernels-walk) would not. **A DEL still causes two walks** under the global lock, about 30 ms for 35,000 routes, and an ADD at that moment waits. Only moving the routes away can remove those.

Wrong guesses:

- A dormant link with `disable_ipv6` toggled. The source shows that disabling walks too.
- The first version gained nothing, because it set `addrgenmode` over netlink on the interface that was up. The sysctl raises no event.

## The third disk request

It is the inode's block, on ext4 without a journal. Since Linux 6.13, a `stat` makes the next write take a fine-grained timestamp, so the check of [N15](bugs/n15-partial-overwrite.md) dirties the inode in every commit, instead of once per clock tick. A build without that check took 1.23 and 1.21 times the floor, against 1.53 and 1.51 with it, and 1.17 and 1.12 for a80d4a5.

The commit now reads the events of an inotify watch instead, which no thread polls. A write through a memory mapping raises no event, so the change time becomes the check again once another process has opened the file. That also serves a daemon that gets no inotify instance. Checking the change time only once per tick was rejected, because it would miss foreign writes that these kernels now detect.

| Change | Measure | Before | After |
|---|---|---|---|
| The watch | Disk requests per commit; a80d4a5 has 2.23 | 3.01 | 2.24 |
| | Median in the same run; a80d4a5 has 0.57 | 0.73 | 0.63 |
| A request no longer takes the mutex under which the stale flows' files are written and deleted | p99, in separate runs; a80d4a5 has 0.7 to 1.2 | 1.6, 5.2, 2.6 | 0.9, 0.8, 0.8 |
| Both | Median against the floor, alternately; a80d4a5 has 1.12, 1.20, 1.19 | 1.49, 1.52, 1.52 | 1.23, 1.17, 1.24 |

The p99 before the second change is from a time of higher load. Without either change it was 0.9 to 1.0 in the runs of the last row, so that gain is not established. The address history was the first suspect for the slowest requests, but its append holds no lock that a request takes.

| Not kept | Result |
|---|---|
| `O_DIRECT`, `RWF_DSYNC`, or both | A bare commit took 271 to 281 µs in all four forms. |
| No check of the paths before the write | 0.535, 0.637 and 0.680 ms, against 0.540, 0.653 and 0.751, and 0.521, 0.641 and 0.702 for a80d4a5. That is about the remaining gap. The check stays, because it keeps a refused change off a disk that is no longer mounted. |
| No file for each address with stale flows | A tenth of the daemon's processor time in a profile, but no gain in the median |

## Saturated cores

**The target is missed.** The floor is a Go program too, and its start takes most of the time. A change of priority in `init` comes too late: against 1.12, a slice of 0.1 ms gave 1.09, and `SCHED_FIFO` 0.98. So six instructions at the executable's entry point made the system call before the Go runtime starts, and every thread inherited it.

The scenario `saturated` has the busy loops in the plugin's scheduling group. `groups` gives each loop its own, as containers have. Each figure is one run's ratio to the floor.

| At the entry point | `saturated` | `groups` | 500 ADDs in 1 s, p99 in ms |
|---|---|---|---|
| Nothing | 1.16 | 1.16 | 7.0, 9.7, 9.0 |
| A slice of 0.1 ms | 0.97 | 1.19, 1.25 | |
| Nice −20; in `groups` with that slice | 0.76 | 2.71 | |
| `SCHED_RR` at priority 1 | 0.57 | 0.53 | 13.7, 12.6, 13.8 |

- The nice value would have met the target in the first scenario, and harmed real hosts. The likely cause is that it takes its group's whole weight from the other threads of that group.
- `SCHED_RR` meets the target in both, but makes a burst late on a host that has spare cores. Probably the kernel places a real-time thread without regard to ordinary ones, so the plugins preempt the daemon and their caller. A burst is the main job, so it lost. Commit 730df8cd has it, for amd64 and arm64, and 9141d8f9 removes it. Choosing it only while `/proc/loadavg` shows saturation was not built: a burst can itself look like that.

A prototype that forwards the command to the daemon before the Go runtime starts reached 0.9. It needs a daemon that sees the runtime's mounts, and was not built out. A CPU weight for the container runtime, in whose cgroup the plugin runs, halved the time in that study.
