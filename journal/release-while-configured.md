# Releases: while the address is configured, and while the daemon is down

The holds described here have been replaced by [the gate](release-gate.md). The section on ordering still applies.

## Problem

`ptp` and `macvlan` call the IPAM plugin's DEL before they delete the interface. The reuse delay does not cover that: a host without other space reuses or grants the address at once, and if the main plugin dies between its two steps the address stays configured indefinitely. Separately, containerd and CRI-O never repeat some failed DELs, so DEL must work without the daemon.

## Keeping a configured address allocated

| Option | Result |
|---|---|
| A minimum delay before reuse | Not built. Safety would depend on a clock. |
| The plugin removes the address, then releases | Built, and kept for daemons that cannot enter the namespace. Stateless, but `ptp` finds its masquerading rules through the addresses of the interface that it deletes, so it then leaks them. |
| A detached child of the plugin waits for the interface to go | Not built. The runtime's cgroup can kill it, and the ID stays taken until it ends. |
| The plugin passes a namespace descriptor to the daemon | Not built. The descriptor keeps the namespace, and so the address, alive. It does not survive a restart. |
| The daemon renames the allocation to a hold and polls the namespace | Chosen. |

A hold's ID contains the namespace's path and inode, so the log needed no new entry kind. The original ID is free at once for the next ADD. A vanished path does not prove that the namespace is gone, so the daemon then looks for the inode in `/proc`. A namespace that only a file descriptor keeps alive is not found. The polling interval is a tenth of the newest hold's age, from 2 ms to 5 s.

A daemon without the runtime's mounts used to take an invisible namespace to be gone. Now absence counts only if the daemon has seen the namespace, the host has rebooted, or the path's directory is visible and the file is not in it. Having the plugin remove the address whenever the daemon is down was not built, because it leaks `ptp`'s rules under correctly deployed daemons too. A `/proc/PID` path gives no such evidence.

## Ordering

The first design sent DELETE and wrote a spool file only if that failed. It was dropped on paper: a DELETE that times out remains in a paused daemon's socket, and can run after the next ADD of the same ID, which frees a live address. Now every DEL writes the file, and the request only says "apply the spool", which is harmless at any time.

Three more orderings needed code:

- An ADD that timed out also remains in the socket, and would leak after its DEL. The daemon skips a CNI allocation whose caller has disconnected.
- A runtime's timeout kills only the main plugin. The orphaned IPAM plugin takes a byte-range lock for its ID, then exits if its standard output has no reader.
- The spool is on tmpfs, so a DEL with the daemon down, followed by a reboot, leaked. A spool in the data directory alone is unsafe, because restoring an old copy replays a release against a running container. The plugin therefore writes both, and the copy on disk counts only after a reboot.

Wrong guess: the daemon first removed the tmpfs entry and then the copy on disk, on the assumption that no ADD and reboot fit between the two. `TestRequestsToAPausedDaemonKeepTheirOrder` hit that window on its first run and lost an acknowledged allocation. The copy on disk now goes first.

## Docker

A Docker release names only an address, so a late one cannot be told from the successor's own. The MAC address is no identity: it changes at each restart, and users can give two containers the same one. The driver uses a hold over all of Docker's namespaces. A successor that has not configured its address yet is invisible, so the hold also lasts until the allocation is 3 s old. That part depends on a clock, which the protocol leaves no way to avoid.

With only those 3 s, a late release freed the address of a slower successor. Waiting 5 minutes for every address was not built: at 22 short-lived containers a minute it holds 110 addresses per host, and it blocks restarts with `--ip`. Asking Docker's API was not built either, because an endpoint is listed only some time after its address is returned. Instead the driver tracks whether an earlier allocation's release is outstanding or unanswered, and only then waits 5 minutes. The tracker is in memory, so a hold that is restored within one boot also waits 5 minutes; before, a restart dropped even the 3 s. A duplicate of a release that seemed answered, or a release that is outstanding across a restart with no hold left, still gets only 3 s.

The driver is off by default because its socket is outside the runtime directory, where several daemons on one machine would collide.

Wrong guess: serving the driver with the local API's fasthttp server. The unit tests passed, but dockerd 20.10 sends an empty `Host` header, which fasthttp refuses.

Without `--subnet`, Docker repeats its pool request for as long as the pool overlaps one of the host's routes, and exported Ringlet routes always do. The driver refuses the 17th outstanding request with a message that names the flag.
