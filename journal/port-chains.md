# A chain and maps for each container's ports

## Problem

[The first layout](port-mappings.md) had one rule for each mapping, in one chain. Every DEL, scan and repair dumped that chain, and a commit to any table restarted the dump. So one container's range of ports slowed all others ([N540](bugs/n540-port-range-stalls-scan.md), [N543](bugs/n543-port-range-costs-cpu.md), [N544](bugs/n544-other-commits-fail-delete.md)), and a burst of DELs was quadratic or worse ([N539](bugs/n539-delete-burst-with-ports.md)).

## Design

In each family, a container has a chain with the name of its interface, and one jump to it in the shared chain `mappings`. The order of the jumps gives a port to the later container. Above 4 ports, the chain has one rule for each protocol and host address, with a constant, anonymous map of the ports. The jump's comment has the container's address, a checksum of its record, and the number of its rules.

- **ADD, CHECK and DEL** look up the chain by its name. The kernel numbers a table's objects consecutively, so the container's rules in the shared chains have the next handles. Their comments and the count confirm that. Only if they do not, as after `nft -f` or for a container of commit 6a547762, or after [a refused commit](bugs/n670-delete-after-doubled-rules.md), does the command list the shared chains.
- **The commit depends on what was read.** A DEL deletes the jump and the chain in one batch. If the handle has become that of another rule, the chain still has a jump, and the kernel refuses the batch. An ADD or a repair creates the chain exclusively.
- **The scan** reads the addresses from the comments.
- **The repair** compares the checksum and the count, and reads no port of an intact container. It lists nothing while the ruleset's generation and the names of the records are unchanged and all interfaces are up. That took the idle daemon beside 500 containers from 3 to 8% of a core to about 1%, against 0.6% without ports.
- **The plugin selects stale UDP flows** by its own old and new mappings.

| Option | Why not |
|---|---|
| One rule for consecutive ports | nftables cannot shift a range, and every second port would still be one rule each. |
| One map for the host | The earlier container could not take a shared port over again without a listing. |
| Handles in the record | They are lost with the runtime directory, and after a flush they name other containers' rules. |
| A commit against the generation ID | Every other commit would fail it, and each failed batch waits for an RCU grace period. |
| DEL only flushes the chain, and the daemon deletes the jump | It needs no handle, but leaves rules behind a DEL. |
| A file lock around each listing | A paused process would block every DEL, and other programs' commits would still interrupt it. |
| Every mapping in the container's chain | This was built first. The CHECK of commit 6a547762 then failed for every container with a port, so up to 4 mappings in a family stay in the shared chain, as that commit writes them. |

Only the dumps of shared chains and of `portmap`'s are still repeated after an interruption.

## Upgrade and rollback

The records keep their format. The daemon converts the rules of commit 6a547762 in one batch, in the order of their records. Until then a DEL finds them by their comments.

That commit's plugin and daemon delete the jump by its comment, which ends the mappings, and leave the unreachable chain. Its daemon rewrites the rules of a container with over 4 ports within one repair. Until then its CHECK fails for such a container, and its scan does not see the mappings. With that plugin beside the new daemon, the CHECK keeps failing.

## Measurements

Real plugin and daemon on 3 cores of a shared machine at load 170 to 540, with UDP ports. Times are in ms, from a Python caller. "Small" is the median of 25 commands for a container with one port. Before is commit 44cb002b, which ran alternately.

| Other containers | | Small ADD alone | Small ADD beside them | Small DEL beside them | Their slowest DEL, all at once | Idle daemon |
|---|---|---|---|---|---|---|
| 1 with 16,384 ports | Before | 9.6, 7.4, 7.1 | 237, 232, 212 | 404, 383, 328 | 1,534, 1,675, 1,670 | 39, 39, 37% |
| | Now | 9.2, 9.5, 7.7 | 9.4, 8.6, 7.9 | 32, 32, 32 | 137, 188, 164 | 0.5, 0.4, 0.5% |
| 500 with 20 ports | Now | 14.0, 8.1, 8.1 | 10.4, 9.5, 10.5 | 33, 29, 29 | 1,953, 1,830, 1,669 | 0.9, 1.1, 1.0% |
| 500 dual-stack with 4 | Before | The run did not end within 200 s. | | | | |
| | Now | 8.5, 8.8, 8.6 | **15.8, 14.6, 13.2** | 39, 33, 31 | 2,584, 2,400, 2,802 | 0.8, 0.9, 0.9% |
| 500 dual-stack without ports | Now | 7.7 | 7.7 | 31 | 1,496 | 0.6% |

**An ADD with a port still slows with the number of containers,** though not with their ports above 4. `BenchmarkAdd` takes 0.8 ms beside one dual-stack container, 3.0 ms beside 500 with 1 port, 6.7 ms with 4 ports, and 3.2 ms with 20. A profile puts most of that in the kernel, which validates every chain of the table and copies each changed one at a commit. A table for each container would avoid that, but needs three base chains each. It was not built.
