# Attaching a container in one process

## Problem

The daemon answered in 0.4 ms, but a pod of the chart waited 69 to 80 ms for its address, and 11 to 16 s in a burst of 500. The runtime started `ptp`, which started `ringlet-ipam` and then `iptables` several times, and then `portmap`. IPv6 added about 1.8 s of duplicate address detection.

The targets were one ADD within 1.25 times `ringlet-ipam` alone, and a p99 of 10 ms for 500 starts in 1 s on 8 cores. The final figures are in [docs/local-performance.md](../docs/local-performance.md).

## Design

- **No netlink library.** Each links package `net`, which the plugins [avoid](plugin-startup.md). The kernel handles a routing request inside `write`, so a batch needs one write and no acknowledgements.
- **No second thread.** The plugin sends its request, creates the pair, and only then reads the reply.
- **`portmap` is delegated to, not chained.** As a second entry it doubled every ADD (9.4, 9.4, 10.5 ms against 5.2, 5.0, 5.7), although few containers publish a port.
- **Permanent neighbours on both ends.** Dynamic entries would take two per container from a table whose default limit is 1,024. The price is that a later change of the MAC address breaks the link.
- **The deadline.** Deleting a pair takes 36 ms, and hundreds in a burst, which could push a refusal past 2 s. So an ADD that has no reply after 0.75 s deletes its pair while it waits, and creates it again if it gets an address.
- **A late grant.** The daemon rolls back if its caller has gone, but it can pause or crash after that check. So a failed ADD with an unanswered request leaves a release in the spool, unless the interface already has an address.

## Changes tried

Each row is against the previous kept one, in the same runs, on three 8-core machines with 600 running containers. Times are ms.

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| No `fe80::1` on the host's ends. All copies share one hash chain, which was 28% of an ADD's netlink time. | Dual-stack burst, p99 | 425, 421, 539 | 275, 226, 232 | Yes |
| Set both ends up before the reply | One dual-stack ADD | 7.8, 6.9, 7.8 | 7.1, 6.2, 6.9 | Yes |
| | One IPv4 ADD | 6.2, 5.2, 6.0 | 5.8, 5.1, 5.9 | |
| Create the host's end up, to save a request (commit 3245da4, together with the next row) | IPv4 burst, p99 | 6.7, 16, 102 | 7.8, 88, 572 | No |
| Disable IPv6 before the link has carrier; find the host's source address without a route lookup | IPv4 burst, p99 | 5.2, 11.4, 9.3 | 5.1, 9.2, 7.8 | Yes; the gain is within the noise |

Two more were tried on a shared machine, where no gain showed through the noise. Against 3.0, 3.1, 3.1 ms, running in `init` without `LockOSThread`, which saves a thread, took 3.1, 3.1, 3.8. Prefaulting 192 KiB of heap took 3.2, 3.8, 3.3.

**The wrong guess** was that one request fewer must be faster. A new veth has a pending event for its missing carrier. If the interface is up when the kernel handles that event, it deactivates the queue and waits for an RCU grace period, holding the lock (RTNL) that every other ADD needs. A single ADD hardly showed it, and a CPU profile cannot. `perf record -e cs` did: half of the attachment's context switches were in `synchronize_rcu_expedited`.

**A lost first reply.** On a busy machine, a test lost the first IPv6 ping of a new container. Even with `IFA_F_NODAD`, the kernel adds the local route of an address in the background. In a batch of `ip` commands, a lookup right after the address was added found that route in 0 of 200 tries. ADD now sends a local route of its own with the address, which gave 200 of 200. It expires after a minute, so that it does not outlast the address.

## What limits it now

**One ADD** is a process start. On one machine an empty Go program took 3.1 ms, an empty static C program 1.4, `ringlet-ipam` 5.7 and `ringlet-veth` 5.8: the kernel's 1 ms hides behind the daemon's sync. A client in C or assembly, with the daemon creating the interface, could save about 2 ms. It was not built, because `go build` could not produce it, and DEL must work without the daemon.

**A burst** is RTNL. By CPU profile, an ADD among 600 to 1,100 containers holds it for about 1.2 ms with IPv4 and 1.8 ms with both families, of the 2 ms between starts. The largest part is registering two interfaces with sysfs and sysctl. IPv6 adds a walk of the host's IPv6 routes (`rt6_sync_up`) when a link gets carrier. At that load any stall queues the later starts: with both families even the netlink calls alone, from a running process, had a p99 of 2.4, 78 and 3.9 ms. So the burst target is met for IPv4 in 17 of 21 bursts, and missed for dual stack. The floors alone do not forbid it on every machine; their sum leaves no margin.

A pool of pairs made in advance was not tried. Moving an interface into a namespace waits for an RCU grace period under the same lock.
