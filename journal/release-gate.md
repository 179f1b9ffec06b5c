# One gate before an address is reused

The scan described here has been replaced by [an index](namespace-index.md).

## Problem

Five paths freed an address, each with its own guard or none, and none asked the kernel in full. A wiped containerd store, `gc --list` with a paused container, `release` of a running one, a repeated ADD and an incomplete import each gave one address to two containers while `check` passed. Stock Podman leaked forever. This replaces the holds of [release-while-configured.md](release-while-configured.md).

`TestRandomFaultsNeitherDuplicateNorLeak` shows the kind of fault. Copied into commit 4aa8a3e, all three of its seeds end with one address in two namespaces, within 10 s. It scales `gc-min-age` to 250 ms and `gc-interval` to 1 s, so that an hour takes 3 s.

## The gate

| Option | Result |
|---|---|
| Keep holds, which are renamed allocations, for every path | Not built. Each release would cost a second log entry, and an address found without an allocation needs an ID that a later import collides with. |
| A set of gated addresses in the allocator | Chosen. A replayed release enters it, so it needs no new log entry, and `Relinquish`, `Claim` and `Adopt` consult it under the one mutex. |

An address of another host that a scan finds is gated first and claimed afterwards. The claim moves the ownership and then fails on the gate, so it never creates an allocation.

Wrong guesses:

- A one-second batch seemed harmless for peers. A donor that had released 40 of its 61 addresses gave away the scanned ones, and the requester was refused in 3 to 5 of 10 runs of the key rotation test. A grant now makes the scan urgent, as an allocation does: 0 of 10.
- A remote claim of a gated address got no answer, and timed out after 850 ms, before the batch. The owner now scans first.
- A minimum time in the gate was built for Docker's late releases, and removed: a restart forgot it. The driver defers the release instead, so a crash leaks until collection and cannot duplicate.

Deviations from the plan:

- "A reboot since" frees only CNI allocations. Docker's auxiliary addresses and imported routers are never configured on the host, and would have been reissued an hour after a reboot.
- A runtime's word does not free an allocation whose namespace exists, because gVisor keeps its address out of the kernel's sight.
- Inodes of namespaces are reused at once, so a leak looked alive. An allocation records `SO_NETNS_COOKIE` too.
- Attributes are logged only from cluster version 2, so that a host can roll back until then.
- Addresses on the host's own interfaces count only if the host owns them, and not during an import. Otherwise the first host to see a shared gateway would fail the import of all others.

## A complete scan

- The listing of `/proc` repeats until no new process has exited before it was read. With one listing, the test of a namespace whose only process keeps replacing itself fails.
- The dump of peer IDs silently ends after one datagram: 134 IDs on a new socket, and more once the socket has been read with a 32 KiB buffer. From 800 IDs on, the scan tries every higher one. A test has 1,300.
- `listns(2)` would replace all three sources, but needs Linux 6.19. Not built.

## The cost of a scan

600 namespaces with veth pairs and 1,800 processes. These are medians of 15 scans on a machine with a load of 37 to 46 on 32 cores, so only their ratios count.

| Scan | ms |
|---|---|
| Enter every namespace, read both families (commit 77d8e62, replaced in ae3f090) | 69 |
| Only the 600 dumps by peer ID, which is the floor and incomplete | 16 |
| Both changes below, IPv4 only | 34 |
| Without the cache of peer IDs | 59 |
| Without open links to `/proc/PID/ns/net` | 45 |
| With IPv6, which is read only if the plan has it | 40 |

The first design took 3.1% of a core at one release every 3 s on that machine. Caching each process's namespace would save the remaining reads, but a process can change namespace, so it was not built. Both caches are exact: the kernel announces the end of a peer ID before it reuses the inode, and a link always names the current namespace. Namespaces without a peer ID, as with macvlan, are still entered each time.

On an idle machine the final design takes 20 to 25 ms. [The internals](../docs/internals/gate.md#cost) have the current figures.

## Allocations during a scan

With `check` forcing scans without pause, the p99 of an allocation rose from 0.89-0.98 ms to 4.4-4.8 ms (commit a95740d, three runs). The guess was Go's garbage collector. In one run of each variant, side by side and so noisy, the p99 was 4.4 ms unchanged, 3.9 ms with `GOGC=3000`, 2.1 ms with checks but no scans, and 1.8 ms with `sched_yield` in the scan. So the kernel probably wakes a request's thread on the scan's processor, where it waits for a time slice. The scan now yields every 400 µs, during its first 100 ms, and the p99 is 2.4-2.5 ms (commit c00f54f). That commit also stopped copying old allocations between collections. At one release every 3 s it takes 0.97, 0.90 and 0.97% of a core, after 0.98, 0.92 and 1.03%, which is within the noise.

At the socket, commit a95740d against 4aa8a3e, with all other changes between them, medians of three runs in µs: allocation 331, 348, 303 against 307, 285, 287; release 339, 330, 272 against 276, 296, 281; CNI ADD 3981, 3975, 3821 against 3801, 3806, 3678. For commit c00f54f: allocation 318, 351, 367 against 347, 331, 334; release 335, 356, 341 against 325, 343, 316; CNI ADD 4512, 4173, 4187 against 4191, 4152, 4078. The cause of the difference was not isolated.
