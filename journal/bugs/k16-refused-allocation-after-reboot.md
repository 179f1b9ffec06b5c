# K16: a refused allocation can remain after a power loss

**Found by.** The models that wrote the store; the API reference stated it as a limit.

**How it showed.** A sync hung, and the caller got `storage_failed`. The machine lost power before the rollback was saved, and listed the allocation after the reboot. The address stays in use until the ID is released. It is never given out twice.

A power loss is not required. It is enough that the daemon is killed while the disk hangs, and that the machine reboots before the daemon runs again, even if the disk has recovered by then.

**Status.** Open. `TestRefusedAllocationDoesNotSurviveAPowerLoss` is its expected failure.

## Why no complete fix exists

The proof covers only a host that is cut off. A connected host could record the refusal on a peer; [that attempt](#the-attempt) failed.

Take a host that is cut off, and any implementation. In a successful request, some last disk operation returns before the reply. Compare two runs that are equal up to the start of that operation.

1. The operation reaches the medium and returns. The caller gets its address, and power fails.
2. The operation reaches the medium, and the disk then completes nothing more. The caller must get an error within 2 s, because the daemon cannot know that the write arrived. Power fails.

After the reboot the medium is the same in both runs, the memory and the runtime directory are empty, and no peer has heard anything. Durability requires the allocation in the first run, so it exists in the second.

## A connected host

The saved change counts of peers cannot decide it. A host with free space answers without contacting a peer, so in the first run power can fail before any peer has heard of the frame. A frame that no peer knows must therefore stay.

Only a record of the refusal itself can distinguish the runs. A peer would have to sync it before the reply, and the rebooted host would have to hear from that peer before it serves. Verification ends after one or two peers, and a host cannot know that such a record exists, so it would have to wait for every possible holder. One dead holder would then stall every reboot.

So the proof extends to every connected host whose record reaches no peer before the power fails, or that hears from no holder before it serves. A fix for the other runs would let a peer's message release an allocation, so the record must name exactly the refused one. The log has nothing that does: after a kill, the daemon drops the unacknowledged frame, and a repeated request can get the same ID, address, boot and change count. A record of those would release an acknowledged allocation after the next reboot. The fix therefore needs a log entry for each process as well as a new message, and a mistake in it turns this leak into a loss.

### The attempt

The commit "Try a record of refused allocations on peers" has it, in 70 lines, and the next one removes it. Each process logs a random number at its start. If a rollback cannot be synced, the host sends that number, the rollback's sequence number and the ID to its neighbors, which return the record on the next link. During the verification, the host releases the ID if its log ends in that process, before that rollback.

| Test, with three daemons in one process | Result of 20 runs |
|---|---|
| The refusal, then a reboot | The allocation was removed in all. |
| The refusal, a reboot in which the disk fails again, then a second reboot | The first boot reported the allocation to a lookup, and the second released it, in all. |

In the second test the first boot can neither log its process nor open a link, and serves after 5 s. A disk that fails twice is the likely one here, so the attempt trades a leaked address for a lost allocation. To prevent that, a restarted daemon would have to withhold restored allocations until it has written to its disk, although it answers for them on a full disk today. That variant was not built. It would also need limits and an expiry for the records, and each refusal already costs a connection per neighbor.

## Attempts to refute that

| Idea | Why it fails |
|---|---|
| A second, synced commit record | Its sync becomes the last operation. |
| An unsynced confirmation after the reply | A power loss drops it in the first run, and an acknowledged allocation is lost. |
| Record the refusal on a peer or a second disk | A cut-off host has no peer, and a host may have one disk. It would narrow the case, at the price of a protocol. |
| Drop the allocations whose container does not return | Garbage collection does that for runtimes. An API allocation must stay until it is released. |
| Wait for the disk instead of refusing | That breaks the deadline of 2 s. |

## What can be told apart

Without a reboot, the runtime directory [keeps the rollback](n51-refused-allocation-after-kill.md). A disk that recovers before the daemon ends saves it.
