# One host's figures of earlier commits

[Local performance](../docs/local-performance.md) had these tables until runs of a later commit replaced them. "A busy host" is from the development of cluster version 5.

The other figures predate cluster version 4, [whose fixes cost speed](cost-of-the-fixes.md): a median ADD in a burst takes about 0.7 ms longer, and 64 callers reach 4% to 26% fewer requests a second. Times are in ms, and a list of three is three runs. Bold figures miss their target. A *floor* is a program that does only the unavoidable part of the work. [The gate's cost](../docs/internals/gate.md#cost) is on its own page.

## Attaching a container

One command at a time, beside 600 running containers, as p50:

| | IPv4 | Dual stack |
|---|---|---|
| ADD | 5.1, 4.3, 4.4 | 4.1, 4.3, 5.3 |
| ADD of `ringlet-ipam`, which creates no interface | 4.6, 3.9, 4.2 | 3.5, 3.5, 4.5 |
| Their ratio; the target is at most 1.25 | 1.12, 1.10, 1.06 | 1.19, 1.22, 1.19 |
| Floor: a Go program that does nothing | 2.6, 2.2, 2.3 | |

500 commands in one second, as p99. The target for ADD is 10 ms.

| | Containers already running | IPv4 | Dual stack |
|---|---|---|---|
| ADD | 0 | **15.6**, 7.5, 6.8 | 6.7, 6.2, **10.9** |
| | 600 | 8.0, 7.2, 7.7 | 7.2, 7.2, **14.3** |
| Floor: a new Go process that only makes the same netlink calls | 0 | 5.9, 6.5, 5.8 | 7.3, 4.4, 17.6 |
| | 600 | 6.1, 6.2, 5.8 | 6.3, 5.6, 13.5 |
| Floor: those calls from a running process | 0 | 1.5, 1.3, 1.4 | 1.7, 1.2, 1.6 |
| | 600 | 2.0, 1.5, 1.6 | 2.0, 1.4, 4.4 |
| ADD of `ptp` with `host-local` | 0 | 2,635, 1,648, 2,148 | |
| | 600 | 2,189, 2,119, 1,988 | |

On an idle machine the floors allow the target, with about 4 ms to spare. In both runs with a miss, the virtual CPUs waited for the physical ones; in the dual-stack run the floor missed too.

The margin depends on the machine, because the kernel configures one interface at a time. [On other virtual machines](veth-plugin.md#on-machines-with-8-cores), dual-stack bursts beside 600 containers had a p99 of 10 to 461 ms.

The median time of containerd's whole `RunPodSandbox`:

| Network configuration | Runs |
|---|---|
| `ringlet-veth`, as shipped | 103, 106, 102 |
| `ringlet-ipam` alone, without an interface | 106, 104, 109 |
| `ptp` with `host-local`, then `portmap` | 122, 117, 109 |
| `ptp` with `ipMasq` and `ringlet-ipam`, then `portmap` | 147, 138, 140 |

## A busy host

Medians of three runs on 8 cores of an otherwise idle virtual machine, alternating with commit 4c224661. In the third, the machine had to wait for its processors. The floor is a Go program that makes the fewest netlink requests, and waits for one group commit.

| | ms | Times the floor | 4c224661, ms |
|---|---|---|---|
| ADD | 6.0, 6.2, 6.2 | 1.22, 1.16, 1.24 | 4.7, 8.4, 6.9 |
| ADD with 20 free addresses, 10 replacements a second and 100,000 tracked flows | 6.7, 6.6, 14.4 | **1.37, 1.37, 1.57** | 349, 235, 324 |
| ADD with a published port | 7.4, 7.5, 11.4 | 1.45, **1.58, 1.61** | 50, 86, 78 |
| Dual-stack ADD beside 35,000 routes of each family | 6.7, 5.7, 8.5 | 0.29, 0.27, 0.29 | 32, 45, 44 |
| ADD on saturated cores | 19, 20, 26 | **1.22, 1.17, 1.20** | 20, 15, 24 |
| DEL | 7.0, 7.4, 6.6 | 0.12, 0.13, 0.12 | 58, 64, 67 |
| DEL with a published port | 38, 38, 29 | 1.12, 1.18, 0.85 | 382, 385, 409 |
| One allocation at the socket | 0.47, 0.44, 0.37 | 1.04, 1.28, 1.32 | 0.60, 0.63, 0.54 |
| 500 ADDs in one second, p99 | 10.4, 12.5, **1,953** | The floor had 5.6, 10.5, 558 ms | 13.3, 14.1, 5.8 |

The plugin runs in the container runtime's cgroup, so on saturated cores **give the runtime a CPU weight too.**

For each DEL, the kernel visits every IPv6 route twice, and ADDs wait meanwhile: about 30 ms for 35,000 routes. Before Linux 6.8, a dual-stack ADD can cause one such visit itself. [The journal](busy-host.md) has the designs and the worse runs.

## Allocating an address

The host holds 600 addresses, and times are p50. The other allocators are etcd, with three members on one disk and one transaction per request, and `host-local`, which does not sync. The floor is a server that only does a group commit with `fdatasync` or, for an executable, a Go program that does nothing.

| | Ringlet | Floor | etcd | `host-local` |
|---|---|---|---|---|
| Socket | 0.34, 0.34, 0.37 | 0.25, 0.26, 0.29 | | |
| Socket, µs of CPU per request | 160, 160, 170 | 122, 126, 139 | | |
| Socket, 64 callers, µs of CPU per request; the target is 45 | 33, 33, 35 | 21, 22, 24 | | |
| Socket, 64 callers, p99 | 3.1, 3.4, 3.1 | 1.4, 1.4, 1.5 | | |
| Socket, 64 callers, thousand requests a second | 56, 54, 54 | 80, 78, 75 | | |
| Docker driver | 0.62, 0.56, 0.57 | | | |
| IPAM plugin | 2.7, 3.1, 3.1 | 1.6, 1.8, 1.8 | 3.6, 4.2, 4.0 | 11, 12, 11 |
| IPAM plugin, 32 processes | 13, 13, 14 | 5.9, 8.4, 7.8 | 20, 21, 23 | 148, 165, 167 |
| IPAM plugin, 500 at once, p99 | 427, 651, 277 | 162, 156, 130 | 500, 679, 584 | 5,794, 6,919, 6,528 |
| `ringlet allocate` | 7.3, 6.7, 6.1 | 2.0, 1.8, 1.9 | | |

An idle daemon in a cluster of three takes 0.13, 0.12, 0.14% of a core, and 23 MB. That includes a [fence hook](../docs/reference/configuration.md#fence-hook), which two hosts of each site call every 5 s.

## A ring of 100,000 ranges

| | Runs |
|---|---|
| Peak memory, MB; the target is 40 | 36.6, 36.7, 37.7 |
| Restart after a kill, until the first allocation | 92, 80, 91 |
| Allocation while the host learns the whole ring, p99 | 6.0, 6.9, **10.9** |
| Allocation while the ring keeps changing, p50 | 0.53, 0.51, 0.52 |
| The same, p99 | 5.2, 4.4, 5.1 |
| `ringlet status` | 6.7, 6.8, 6.9 |
| `ringlet ranges` | 761, 714, 734 |

The two hosts that own those ranges share the measured host's cores and disk. That accounts for the p99: a host of a small cluster on the same machine had 6.2, 5.4, 5.6.

## Repairing routes

On a host with 35,000 routes to 1,800 peers, one deleted route returns within 21, 41, 42 ms. All of them return 1.7, 1.5, 1.6 s after the uplink has gone down and up; nearly all of that time is the kernel's.

## Method

As root, with the Debian packages `etcd-server`, `containernetworking-plugins` (1.1.1), `containerd` and `busybox-static`:

    make build-benchmark
    run() { taskset -c 0-7 bin/benchmark-local --suites "$@"; }
    run attach --rates 0 --running 600 --attachers empty,ipam,shipped
    run attach --rates 500 --attachers netlink,minimal,ipam,shipped,ptp
    run attach --ipv6 --rates 0 --running 600 --attachers ipam,shipped
    run attach --ipv6 --rates 500 --attachers netlink,minimal,shipped
    run host    # needs nftables; --builds OLD,bin alternates between builds
    run socket,interfaces,ring,idle --held 600
    run cni --held 600 --duration 500ms
    go test ./test/containers -run '^$' -bench 'Sandbox|RouteRepair' -benchtime 1x

The runs used 8 cores of an idle virtual AMD EPYC machine with Linux 6.18, on shared hardware. Whether its disk's flush reaches stable media is unverified. The figures are from commit 7d88f77, except for ADD and DEL (IPv4: b4ef215; dual stack: 710b773). Those for containerd and routes are from dcce474, on three machines of 8 cores.

**ADD and DEL** are timed from their scheduled start until the process has exited, and later commands do not wait for them. A cell has 200 commands, or 500 in a burst, after one untimed burst. The daemon runs with routes, masquerading and its namespace scan. The running containers are idle namespaces that `ringlet-veth` attached, so `host-local` has no records of them. No container publishes a port. Every address from Ringlet is checked for uniqueness.

**Allocations** alternate between the rows of a run. A caller allocates and releases in turn: latencies are those of the allocations, and rates count both. Each daemon must list exactly the acknowledged allocations after a kill.

The journal has [the plugin designs that were tried](veth-plugin.md), and [the comparison with the previous release](local-path.md#against-commit-cc51cfe). An allocation takes [about 0.1 ms longer](cost-of-the-fixes.md) than on those commits.
