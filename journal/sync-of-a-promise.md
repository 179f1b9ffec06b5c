# The two syncs of a promise

## Problem

The limit of a grant counts one sync on each side. A frame that reveals a grant waits for two: that of the log, and then that of the directory, in which [the marker](stale-state-detection.md) has been renamed. We looked for further waits, and for a way to have one sync.

## Trace

An instrumented build logged the time of each step of 225 moves, among 100 daemons on 3 cores, with `GOMAXPROCS=1`, a real disk and no network delay. These are the differences between the steps' medians.

| Host | Step | µs |
|---|---|---|
| Claimant | From the request to the datagram's write | 290 |
| Owner | Wake-up, decryption and decoding | 330 |
| | The transfer, up to `fdatasync` | 430 |
| | **`fdatasync`** | 760 |
| | Mirror, marker and checks | 170 |
| | **`fsync` of the directory** | 630 |
| | Until the grant is written, behind the change counts for the neighbors | 380 |
| Claimant | Wake-up, decoding, adoption and allocation | 430 |
| | Until the request's goroutine runs, and up to `fdatasync` | 400 |
| | **`fdatasync`** | 930 |
| | Mirror, marker, checks and reply | 220 |

Two guesses were wrong. The recipient has only one sync, which covers the grant and the allocation, and no frame of a typical move waited behind another's sync. Half of the time is no sync: it is a dozen short steps of a process that has just woken up.

## One sync is not possible without a weaker guard

The marker shows that a log was restored in place, so it must be durable before a promise. It must also never be durably ahead of the log, because a power failure would then look like a restore, and cost the host its identity and its allocations. These alternatives fail by counterexample, and none was built:

| Option | Counterexample |
|---|---|
| Rename the marker to an *intent* first, and run both syncs at once | A log that ends just before the intent is either a torn write or the restored copy from just before the grant. One reading loses the state, and the other the grant. |
| Rename and sync the marker in advance | A backup that is taken afterwards has that name. |
| An extended attribute of the log instead of the name, and one `fsync` | The filesystem may save it before the data, which is the first case. |
| Rely on the witnesses and change counts | A host that reboots quickly while it is cut off must serve without them. |

The recipient's sync could overlap the donor's second one, if a further message confirmed the grant. That needs a new state, of an address that is logged but not usable. It would save 0.6 ms.

## Changes

| Change | Gain | Kept |
|---|---|---|
| The first waiter syncs the directory on its own thread, as it does the log. | One goroutine and two hand-offs fewer. Too small to measure on a shared disk. | Yes |
| The event loop yields to a datagram that waits for the log, which then starts the sync and leaves first. | 0.37 ms with `GOMAXPROCS=1`, in one pair of traced runs | No. The rest of the event then waited 1.6 ms for that sync, and a second grant of the same event would need its own. With several threads the datagram does not wait for the loop. |
| Orders skip the barrier of the host's own records. | Not built. It concerns only an order that passes a host during the syncs of that host's grant. | |
