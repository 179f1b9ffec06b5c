# Detecting stale state

## Problem

A host that starts from an older copy of its data directory reissues addresses that it has since allocated or granted. A host that reboots intact while cut off must serve, so peers cannot be the only defence. The difficult case is `cp -a backup/. data` followed by a reboot: the mirror is gone, and overwritten files keep their inodes and birth times.

## Options

Only the last was built. The others fail by counterexample.

| Option | Result |
|---|---|
| Record the log's own inode and birth time | An overwrite in place keeps both. |
| Record a change time | `chown` and `chmod` change it, and would cost the identity. |
| Create a new marker file before each promise to a peer, and log its inode | Needs a directory sync before the log's sync, and misses a rollback of allocations alone. |
| The same, also shortly after ordinary writes, rate-limited | Copy, allocate, kill, restore and reboot within the delay gives a duplicate. Every active host also forces filesystem journal commits. |
| Keep one marker inode, and rename it to the last durable sequence in every commit | Chosen. |

The log records the marker's inode and birth time once. A restore that keeps extra files leaves a marker whose name is ahead of the log. A restore that deletes them destroys the inode. The rename follows the fdatasync, so a crash can only leave the marker behind the log, which is harmless, and no step of it can cost the identity.

The rename solves two more problems. It fails when the directory has been wiped, so nothing is acknowledged into an unlinked file, without a watcher or a timer. It is also a record of acknowledgement outside the log, which exposes a zeroed last frame.

## Cost

The plan was to keep all directory operations off the allocation path, on the guess that they would make fdatasync commit the filesystem journal. They do not. Median commit latency in µs, one caller, variants alternating, three runs; the method is in [write-ahead-log.md](write-ahead-log.md):

| Filesystem | With the rename | Without |
|---|---|---|
| ext4 without a journal | 200, 199, 173 | 177, 173, 149 |
| ext4 with a journal, loop device | 586, 533, 557 | 536, 505, 533 |
| The same, while a source tree is copied and deleted in a loop | 513, 666, 618 | 519, 649, 623 |
| XFS, loop device, machine overloaded | 1,840, 1,723, 1,909 | 1,557, 1,480, 1,797 |
| Btrfs, loop device, machine overloaded | 5,097, 4,170, 5,831 | 4,920, 4,338, 4,998 |

We pay about 25 µs to close the window. Before a promise to a peer the rename is also synced, so that a power loss followed by a restore cannot hide a grant. That takes a commit from 0.16 to 0.40 ms, and from 0.56 to 1.7 ms on the loop device with a journal (single runs). Concurrent promises share the directory sync.

## Cases that changed the design

- **`mv data data2` under a running daemon.** The mirror restores `data`, while `data2` keeps a valid marker inode: two valid copies. The header now records the path, so a deliberate move needs `adopt-state`.
- **`cp -al`.** Hard links share the marker's inode, so the header also records the directory's birth time.
- **Copying the runtime directory too.** The clone's mirror would vouch for the clone. The mirror's checksum now covers its own inode, the data directory's path and the boot ID.
- **A mirror truncated at a frame boundary** parses as a valid older state. Its preamble now holds the last sequence.
- **A log that is ahead of the mirror** does not prove the mirror outdated, since a kill can land between the two writes. The order is log, mirror, marker, and the marker decides.
- **An overwrite in place under a running daemon** keeps every inode. Each commit reads back the previous frame's header. It does so after its own write, because a check before the write misses a truncation between the two.
- **No birth times**, as on ext4 with 128-byte inodes, where a copy can reuse a freed inode number. The inode generation replaces the birth time. The detection tests pass on that filesystem, XFS, Btrfs and tmpfs.
- **Power loss while setting a moved state aside** (found by the crash test) left the marker without the log, and `adopt-state` refused. It now looks past what an interrupted operation left.
- **Repeating `adopt-state`** after a second move would have gone on to adopt the older set-aside state. A direct adoption now marks that state as superseded.

## An idle daemon

At first an idle daemon noticed a wiped data directory only at its next write or its stop. A reboot in that interval was safe, but cost the identity and all allocations. The daemon now watches the directory with inotify. The mask omits writes and renames, so a commit causes no event; a rename over the state file is seen as a change of that file's link count. The repair waits until no event has arrived for 50 ms, because files that reappear under `rm -r` make it fail. The first version waited without limit, and the test's own polling, which opened the file for writing, postponed the repair forever. The wait now ends after 500 ms.

A user has 128 inotify instances by default, far fewer than the daemons of a test, and other programs fail once they are used up. `--poll-data-dir` therefore selects a check every 2 s, which is also the fallback. dnotify has no such limit, but cannot tell a deletion from the marker's rename, so every commit would raise a signal; it was not built.

[docs/internals/storage.md](../docs/internals/storage.md) lists what no local check can detect.

## A pending export hid a later one

One schedule in 4.6 million (seed 21432422) ended in a duplicate. An image was taken while the export of one address was pending. The host then exported the next address, and the peers' rings joined the two records. Restored, the host saw that its pending export contained the record's first address, and took the whole record for its own work. A record now counts as known only if pending exports cover all of it.
