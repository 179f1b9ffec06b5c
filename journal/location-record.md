# One location record, and one function that chooses the state

## Problem

The daemon accepted whichever state its path led to. Commit 4c224661 excluded wrong ones with a mount record, a mark in an adopted copy, a `location` file, a hash of the default path, and a rule that chose between two running states. Each covered some layouts, and five bugs stayed open: [N10](bugs/n10-late-mount.md), [N234](bugs/n234-second-late-mount.md), [N235](bugs/n235-identity-under-mount-point.md), [N298](bugs/n298-adoption-drops-served-state.md) and [N299](bugs/n299-copy-at-previous-path.md). The choice was spread over `recoverState` and seven files, between the I/O. The store called the daemon to interpret entries, and the simulator ran none of it.

## Decision

`provenance.Decide` maps observations to one of six actions. One record outside the data directory names the copy in use. A daemon that meets a second state suspends changes, and no longer chooses. [The manual](../docs/internals/storage.md#what-the-daemon-does-at-start) has the rules.

### Where the record lives

| Option | Result |
|---|---|
| Beside the configuration file | A daemon needs none, so a trial without root would write to `/etc`. |
| Beside the key, always | The chart's key is a read-only Secret, and a host's key may be on a tmpfs. Both had a mount record before. `/etc/ringlet` is also what images and configuration management copy. |
| Beside the data directory | It moves with the setting, so N298 and N299 stay. |
| **`/var/lib/ringlet-location` with the default runtime directory, else beside the key** | Chosen. The package, the chart and the offline commands agree without a setting. |

The file's name hashes the machine ID and the runtime directory. The data directory cannot be the key, because it moves.

### How copies are compared

| Option | Result |
|---|---|
| Refuse every copy but the recorded one | It refuses the right copy after an older release has moved the state, and after an `adopt-state` that was not given the daemon's `--key-file`. |
| Order copies by the birth times of their markers | It depends on the clock, and a return to an earlier disk has the older marker. |
| A new token in both places at every start | It costs two syncs of the root filesystem per start. It would also refuse a restored disk, which peers now replace without an operator. |
| Filesystem IDs | XFS derives its ID from the device number, and a block-level copy keeps that of ext4. |
| **The sequence of the recorded copy's first local entry** | Chosen. Every successor contains that entry, and no predecessor does. |

A missing disk is recognized by the mount point, which ignores a directory that is bound to itself. No device number is stored.

An emptied directory on the recorded mount still gives a new identity. It equals a lost state or a replacement disk, for which the runbook needs no command.

### Wrong guesses

- The first design wrote the record after the state file, as the mount record was. A crash between the two leaves a usable copy that the record has never named, which later passes as a successor. The record now comes first.
- The first version let `adopt-state` create a record. Without the daemon's `--key-file` it would have created `/etc/ringlet`. Only the daemon creates one now.
- The first version took a new identity for an empty directory at another path. The comparison below showed that correcting a mistyped `data-dir` was then refused, which is the wrong one of the two starts. The first is refused now, while the recorded directory holds the state.
- A state on a tmpfs is not recorded unless the record is on one too, which was meant to cover the Kubernetes agent's dry run. On test nodes whose `/var/lib` is a tmpfs, the dry run overwrote the record. The chart's test of a boot without a linked disk found that. The dry run now has its own `location-dir`.

### Manifests

The runtime manifest replaces `location`, `verified-BOOT_ID` and `restored-from-mirror`, whose order of writes had caused [N288](bugs/n288-verification-outlives-state.md).

The data directory got no manifest. After a rollback, commit 4c224661 must find `disk-serial` to recognize a cloned disk, and `long-downtime` to keep a blocked host blocked. A manifest would have had to be written beside both. It can replace them once that rollback is unsupported, and `statedir/migrate.go` can then lose its removals.

### Block-level copies

Testers later found six ways past the record (N481 to N486). Most had one cause: the record treated two copies as one, or the daemon went on without it.

| Option for telling a block-level copy from its source | Result |
|---|---|
| The disk serial in the record | It misses disks without a serial. It is used only to recognize the recorded directory. |
| Compare the sequence of the named copy too | A crash between the record and the first local entry leaves the copy in use one entry short, just like its source. It is used only for a copy that is shorter still. |
| A new minimum sequence at every boot | It would also catch copies between disks without a serial. But every boot would need a writable root filesystem, and a restored snapshot an operator. |
| **A new marker for each copy that comes into use** | Chosen. The existing rules then apply unchanged, and 6a547762 reads the result. |

The old marker stays until the new state file is installed, so an inspection takes the marker to which the header refers, and the highest sequence of all.

The record is now a condition of each change ([N486](bugs/n486-record-refused-by-full-disk.md)). That replaces the cost, listed below, of a host that serves without one.

### What a rollback leaves behind

The next tester showed that these rules assumed files which commit 6a547762 does not keep (N597 to N602). The rule now is that a fact about the disks counts only while a release that maintains it has run without a gap. That commit drops the disk hash when it writes the record, and deletes the [member serials](bugs/n600-member-serials-outlive-rollback.md) when it starts. A record whose disk hash is missing or differs makes the state a new copy.

| Option for a record without a disk hash | Result |
|---|---|
| Add the hash, and compare it at each boot | After a restore from the mirror by 6a547762, the source still reaches the minimum sequence. A degraded array could be refused after a power loss. |
| Require a new marker | An upgrade on a full data disk or a read-only root filesystem would end all changes. |
| **A new marker, postponed if a disk is full or read-only** | Chosen. The host is then as protected as before the upgrade. |

## Checks

A temporary test ran 6,000 seeded scenarios on real files, against the old and the new store. Each had 8 steps out of 17 kinds: starts, reboots, wipes, restores, swaps, moves, other machines, other runtime directories, adoptions and resets. It compared the outcome, the entries, the archives and whether a change was saved.

| New store | Scenarios that differ | Difference |
|---|---|---|
| Without a record, against the old store | 5 | A second state suspends changes instead of being set aside. |
| | 3 | The copy from before an adoption opens, because nothing marks it. |
| With a record, against without | 554 | An empty directory at another path is refused. |
| | 21 | An earlier copy, or an earlier identity, is refused. |
| | 10 | The adoption of a backup that lacks later changes is refused. |
| | 2 | A reset on an earlier copy needs `--disk-lost`. |
| | 2 | An archive has another cause, or one more exists. |

The remaining tests are the decision table, a seeded model of disks that come and go (`TestRecordAdmitsOnlyCopiesWithEveryLocalEntry`), power loss before each operation of a move, and upgrades and rollbacks with the executable of commit 4c224661 (`test/cluster/location_test.go`).

## Costs

- **No lines were saved.** The aim was 800 fewer. The change removed about 580 from `internal/daemon`, but the shipped code grew by 570 in total. The rules that went had about 600 lines. Against that stand the record, the manifest, 150 lines of migration, the types and imports of three packages, and lines that now end at column 120. A real reduction needs fewer behaviours: bringing a moved state back from its archive takes about 250 lines, and could go if the daemon refused a moved state, but clones would then need an operator.
- A commit does the same work as before. In three alternating runs of `BenchmarkSync` with one caller on a shared machine, the medians were 339, 382 and 359 µs before and 379, 381 and 368 µs after on a disk, and 27 to 33 µs before and 26 to 29 µs after on a tmpfs. The first local entry after an upgrade or a move waits for two syncs of the root filesystem.
- A host whose record cannot be written has no protection against a late mount. The mount record needed another writable directory, so a daemon with its own runtime directory and a read-only key must now set `location-dir`. `status` says so.
- A late mount on such a host needs an operator, even if the running state is empty.
- Returning to the original directory, after a copy has been started without `adopt-state`, needs `adopt-state`.
- After a rollback in a later boot than the upgrade, the host is verified once more.
