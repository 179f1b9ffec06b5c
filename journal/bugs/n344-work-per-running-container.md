# N344: fixes made a burst of starts miss 10 ms

**Found by.** A model that compared the speed of commit 89e5495 with that of a80d4a5. Commit e6bf871 met the deadline.

**Symptom.** With 600 running containers and 500 starts a second on 8 cores, 32%, 22% and 0.4% of the ADDs took over 10 ms, instead of 0.2% to 0.4%. The median DEL took 240 ms instead of 95 ms. [All figures](../cost-of-the-fixes.md).

**Causes.** The times are from `perf` on a busy machine, with 600 to 1,100 containers.

| Cause | From | CPU time | Fix |
|---|---|---|---|
| Each ADD and DEL listed the pending deletes of all containers. | N39 | 0.75 ms per command | The files are spread over 61 directories by ID, with an index by address. That leaves 0.05 ms. |
| The daemon took the link messages of each ADD for changes of a MAC address. Each of its neighbour dumps walks the entries of all namespaces. | K23 | 0.2 ms per ADD, and 0.1 ms per command to receive messages | A socket filter drops the messages of host ends and of interfaces that are down. The two messages of an interface's first activation are skipped. |
| Each ADD dumped the container's routes of all families, which waits for the kernel's global lock. | N59, N60 | 0.17 ms per ADD, spinning | It dumps each family alone, which recent kernels do without that lock. |

**A wrong guess.** An allocation made 3.0 "writes" instead of 2.1, and the two writes to the mirror were suspected. Commit a80d4a5 makes those too, and the figure counts requests to the disk. The third comes from the `fstat` that detects a foreign write ([N15](n15-partial-overwrite.md)). Probably the kernel gives a file whose times were read a new time at its next write, and ext4 without a journal then syncs the inode. In three alternating runs, the median allocation took 0.46, 0.50 and 0.47 ms with that call, and 0.37, 0.44 and 0.43 ms, with 2.2 requests, without it. It stays, because N15 needs it.

**Tests.** `TestAddAndDeleteDoNoWorkForEachRunningContainer` counts listed files and dumps, and `TestOnlyAChangeAfterTheADDNeedsAnInspectionOfNeighbors` counts messages. `TestPendingDeletesAreFoundByIDAndByAddress` covers the index.

**Cost.** One more empty file per container in the runtime directory. Pending deletes in the former layout, which no release has written, are ignored. Before Linux 4.16 the daemon cannot recognise a first activation, and still inspects each start.
