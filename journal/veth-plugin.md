# Attaching a container in one process

## Problem

The daemon answered in 0.4 ms, but a pod of the chart waited 69 to 80 ms for its address, and 11 to 16 s in a burst of 500. The runtime started `ptp`, which started `ringlet-ipam` and then `iptables` several times, and then `portmap`. IPv6 added about 1.8 s of duplicate address detection.

The targets were one ADD within 1.25 times `ringlet-ipam` alone, and a p99 of 10 ms for 500 starts in 1 s on 8 cores. The final figures are in [One host's figures of earlier commits](earlier-local-figures.md).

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

## On machines with 8 cores

Commit dcce474, with each run on its own virtual machine. Their speeds differ by up to a factor of 2.

| Target | Containers already running | IPv4 | Dual stack |
|---|---|---|---|
| One ADD takes at most 1.25 × `ringlet-ipam` alone. | 0 | 1.10, 1.12, 1.02 | 1.02, 1.02, 1.07 |
| | 600 | 1.06, 1.09, 1.06 | 1.08, 1.15, 1.06 |
| 500 ADDs in 1 s have a p99 of at most 10 ms. | 0 | 5.9, 4.3, 8.6 | **19.6, 28.3,** 8.7 |
| | 600 | 9.1, **11.7, 16.9** | **129, 111, 10.1** |

Bold figures miss the target. Counting repeated bursts on the same machines, IPv4 met it in 11 of 12 bursts on an empty host, and in 6 of 9 beside 600 containers, where `ringlet-ipam` alone met it in 7 of 9.

The kernel configures one interface at a time. For each interface with IPv6 it also visits every IPv6 route of the host, so a dual-stack host with 600 containers is near its limit at 500 starts a second: further bursts had a p99 of 461, 373 and 13, and at 250 a second of 11.5, 12.9 and 7.3. Routes to other hosts add to that cost, which these single hosts did not have.

ADD for IPv4, as the range of p50 and then of p99 over the three runs:

| | Running | One at a time | 50 a second | 500 a second |
|---|---|---|---|---|
| **`ringlet-veth`, as shipped** | 0 | 2.3–5.1; 5.5–8.0 | 4.3–5.6; 5.5–8.0 | 3.1–5.1; 4.3–8.6 |
| | 600 | 5.0–5.7; 6.8–13 | 5.2–7.8; 6.3–16 | 4.8–6.0; 9.1–17 |
| `ringlet-veth`, then `portmap` as a second entry | 0 | 4.6–10; 10–13 | 7.8–11; 9.7–14 | 6.3–43; 9.5–103 |
| | 600 | 9.4–11; 13–27 | 9.7–11; 13–18 | 9.3–23; 16–47 |
| `ptp` with `host-local` | 0 | 6.7–15; 16–18 | 13–17; 17–22 | 396–1,610; 1,049–3,586 |
| | 600 | 14–15; 17–25 | 13–17; 18–23 | 820–1,397; 2,319–3,127 |
| `ringlet-ipam` alone, without an interface | 0 | 2.1–5.0; 7.2–8.9 | 3.8–5.8; 5.4–8.3 | 3.1–4.5; 4.7–6.8 |
| | 600 | 4.6–5.4; 8.8–13 | 5.2–6.5; 7.5–11 | 3.1–5.3; 5.5–12 |
| Floor: a Go program that does nothing | 0 | 1.4–2.9; 3.2–4.3 | 2.5–3.6; 3.2–5.2 | 1.7–3.0; 2.5–5.0 |
| | 600 | 2.6–3.0; 4.0–8.4 | 3.2–5.2; 4.3–9.4 | 2.0–2.7; 3.0–4.7 |
| Floor: the same netlink calls from a running process | 0 | 0.5–0.8; 1.4–1.7 | 1.5–1.9; 2.4–3.6 | 0.9–1.1; 1.4–1.6 |
| | 600 | 0.9–1.0; 1.9–2.3 | 1.9–2.3; 2.4–5.0 | 1.2–1.7; 1.9–3.5 |

With both families, `ringlet-veth` takes 6.5, 5.8, 4.6 alone, and `ptp` 1,905, 1,848, 1,692, because it waits for duplicate address detection.

DEL is slower, because the kernel waits until no CPU can still use the interface:

| | Running | One at a time | 50 a second | 500 a second |
|---|---|---|---|---|
| **`ringlet-veth`, as shipped** | 0 | 36–55; 64–88 | 51–59; 91–94 | 34–236; 86–519 |
| | 600 | 52–53; 80–84 | 51–58; 83–99 | 37–60; 80–165 |
| `ptp` with `host-local` | 0 | 40–64; 65–104 | 59–66; 90–103 | 868–1,997; 1,609–2,871 |
| | 600 | 64–66; 96–101 | 57–63; 92–101 | 1,322–1,657; 2,188–2,752 |
| Floor: the netlink calls | 0 | 16–36; 32–52 | 22–41; 54–66 | 33–103; 60–249 |
| | 600 | 36; 48–52 | 38–39; 59–70 | 26–38; 58–72 |

## Taking the lock less often

Commit e607eaf added one query to each ADD. Three temporary builds tested whether the queries matter, on 8 of a larger machine's cores with Linux 6.18. Each of three runs had two dual-stack bursts per build beside 600 containers, in this order and then in reverse.

| Build | p99 of the first bursts, ms | Of the second |
|---|---|---|
| Commit 5b3930b | 9.3, 9.4, 6.8 | 6.6, 9.1, 7.0 |
| Without the query that activates the host's end | 8.1, 7.3, 6.6 | 6.8, 8.4, 6.1 |
| Without the queries for the uplink's MTU and the container's IPv6 setting | 8.2, 6.6, 7.3 | 6.6, 7.8, 7.1 |
| With nice -20, against preemption while it holds the lock | 7.1, 6.9, 7.3 | 8.0, 7.4, 6.1 |

Each variant's mean is 0.8 to 0.9 ms lower, which is within the unchanged build's range. That three unrelated changes gain the same suggests that the order of the bursts caused it. None was kept. By CPU profile the activating query is 2.4% of an attachment, of which 1.4 is work that the kernel would otherwise do in the background; registering the two interfaces is 32%.

Before ADD sent its own local route (b4ef215), dual-stack bursts had a p99 of 6.9, 8.4, 6.1 on an empty host and 9.4, 8.9, 9.6 beside 600 containers. The floor of a new process had 6.9, 7.7, 6.4 and 75, 5.9, 7.5.
