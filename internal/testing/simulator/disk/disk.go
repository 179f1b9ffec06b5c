// Package disk models the contract of package storage in virtual time: a log
// with group commit and snapshots, in which a crash loses any unsynced suffix,
// and a failed sync fails every later one until a snapshot rewrites the state.
package disk

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/testing/simulator/clock"
)

// ErrFailed is the result of a sync on a full or failing disk.
var ErrFailed = errors.New("simulated disk: the write or the fsync failed")

// ErrTimeout is the result of a sync that has not finished at a request's deadline.
var ErrTimeout = errors.New("simulated disk: the fsync did not finish in time")

// stallTimeout is how long a sync waits for a hung device before it fails.
const stallTimeout = 1500 * time.Millisecond

// minCompactionBytes is the least log size that triggers a snapshot.
const minCompactionBytes = 256 << 10

// Process is the daemon that has the disk open.
type Process struct {
	Loop *clock.Loop
	// Snapshot is node.Node.EmitSnapshot.
	Snapshot func(markCut func(), emit env.Emit)
}

type waiter struct {
	sequence uint64
	done     func(error)
}

// Disk is one data directory. It implements env.Appender.
type Disk struct {
	// SyncLatency is the duration of one sync.
	SyncLatency time.Duration
	// DiscardsEntries saves memory for a process that never restarts.
	DiscardsEntries bool
	// AppendCounts counts the entries ever appended, by the high four bits of their kind.
	AppendCounts [16]uint64

	process Process
	// image ends with the entries from durable+1 to last.
	image         Image
	last, durable uint64
	snapshotBytes int
	waiters       []waiter
	isSyncing     bool
	// isBroken is the state of the device. hasFailed is set by the first sync on
	// a broken device, and cleared by a snapshot on a working one.
	isBroken, hasFailed bool
	// isHung means that the device completes nothing. isStalled is set once a sync has waited stallTimeout for it.
	isHung, isStalled bool
}

// Open attaches a process and replays the stored entries into restore.
func (d *Disk) Open(process Process, restore func(env.EntryKind, []byte) error) error {
	d.process = process
	return d.image.replayEntries(restore)
}

// Crash detaches the process and keeps the first survivorCount unsynced entries.
func (d *Disk) Crash(survivorCount int) {
	d.image.dropSuffix(d.CountUnsynced() - survivorCount)
	d.durable += uint64(survivorCount)
	d.last, d.isStalled = d.durable, false
	d.process, d.waiters, d.isSyncing, d.hasFailed = Process{}, nil, false, false
}

// Append buffers a copy of the entry and returns its sequence number.
func (d *Disk) Append(kind env.EntryKind, payload []byte) uint64 {
	if !d.DiscardsEntries {
		d.image.appendEntry(kind, payload)
	}
	d.AppendCounts[kind>>4]++
	d.last++
	return d.last
}

// LastSequence returns the sequence number of the newest entry.
func (d *Disk) LastSequence() uint64 { return d.last }

// IsDurable reports whether the entries up to sequence survive any crash.
func (d *Disk) IsDurable(sequence uint64) bool { return sequence <= d.durable }

// FindOldestUnsynced implements env.SyncReporter.
func (d *Disk) FindOldestUnsynced() (sequence uint64, found bool) {
	return d.durable + 1, d.durable < d.last
}

// CountUnsynced returns the number of entries that a crash may lose.
func (d *Disk) CountUnsynced() int { return int(d.last - d.durable) }

// Sync calls done once the entries up to sequence are durable or cannot become
// durable. It does so before returning if the result is already known.
func (d *Disk) Sync(sequence uint64, done func(error)) {
	switch {
	case d.IsDurable(sequence):
		done(nil)
	case d.Err() != nil:
		done(d.Err())
	default:
		d.waiters = append(d.waiters, waiter{sequence, done})
		if !d.isSyncing {
			d.isSyncing = true
			target := d.last
			d.process.Loop.PostAfter(d.SyncLatency, func() { d.finishSync(target) })
		}
	}
}

func (d *Disk) finishSync(target uint64) {
	switch {
	case d.isHung:
		d.process.Loop.PostAfter(stallTimeout, func() {
			d.isStalled = d.isHung
			d.resumeWaiters()
		})
		return
	case d.isBroken:
		d.hasFailed = true
	default:
		d.durable = max(d.durable, target)
	}
	d.resumeWaiters()
}

func (d *Disk) resumeWaiters() {
	waiters := d.waiters
	d.waiters, d.isSyncing = nil, false
	for _, next := range waiters {
		d.Sync(next.sequence, next.done)
	}
}

// Err returns ErrFailed from a failed sync until the snapshot that repairs the log,
// and ErrTimeout while a sync is stalled.
func (d *Disk) Err() error {
	if d.hasFailed {
		return ErrFailed
	}
	if d.isStalled {
		return ErrTimeout
	}
	return nil
}

// IsHung reports whether the device completes no write.
func (d *Disk) IsHung() bool { return d.isHung }

// SetHung makes the device complete nothing, or ends that. The entries of a sync
// that has failed meanwhile then become durable after all.
func (d *Disk) SetHung(isHung bool) {
	d.isHung = isHung
	if !isHung && d.isStalled {
		d.process.Loop.Post(func() {
			d.isStalled = d.isStalled && d.isHung
			d.Sync(d.last, func(error) {})
		})
	}
	if !isHung && d.hasFailed {
		d.RequestSnapshot()
	}
}

// IsBroken reports whether the device fails writes.
func (d *Disk) IsBroken() bool { return d.isBroken }

// SetBroken makes the device fail every sync, as when it is full, or repairs it.
func (d *Disk) SetBroken(isBroken bool) {
	d.isBroken = isBroken
	if !isBroken && d.hasFailed {
		d.RequestSnapshot()
	}
}

// RequestSnapshot makes the process, if any, replace its log with a snapshot.
func (d *Disk) RequestSnapshot() {
	if d.process.Loop != nil {
		d.process.Loop.PostAfter(d.SyncLatency, d.writeSnapshot)
	}
}

// CompactIfLarge writes a snapshot if the log has outgrown the previous one.
// It must be called between two events of the process.
func (d *Disk) CompactIfLarge() {
	if len(d.image.payloads) > minCompactionBytes+2*d.snapshotBytes {
		d.writeSnapshot()
	}
}

func (d *Disk) writeSnapshot() {
	if d.isBroken || d.isHung {
		return
	}
	d.process.Snapshot(func() { d.image = Image{} }, d.image.appendEntry)
	d.durable, d.hasFailed, d.snapshotBytes = d.last, false, len(d.image.payloads)
}

// CopyImage returns the durable entries, as a block-level snapshot would.
func (d *Disk) CopyImage() Image {
	image := d.image.copyImage()
	image.dropSuffix(d.CountUnsynced())
	return image
}

// RestoreImage replaces the contents of a disk that no process has open.
func (d *Disk) RestoreImage(image Image) { d.image = image.copyImage() }

// Image is a sequence of log entries. The zero value is an empty disk.
type Image struct {
	headers  []entryHeader
	payloads []byte
}

type entryHeader struct {
	kind      env.EntryKind
	byteCount uint32
}

func (i *Image) copyImage() Image { return Image{slices.Clone(i.headers), slices.Clone(i.payloads)} }

func (i *Image) appendEntry(kind env.EntryKind, payload []byte) {
	i.headers = append(i.headers, entryHeader{kind, uint32(len(payload))})
	i.payloads = append(i.payloads, payload...)
}

func (i *Image) dropSuffix(entryCount int) {
	for range min(entryCount, len(i.headers)) {
		last := len(i.headers) - 1
		i.payloads = i.payloads[:len(i.payloads)-int(i.headers[last].byteCount)]
		i.headers = i.headers[:last]
	}
}

func (i *Image) replayEntries(restore func(env.EntryKind, []byte) error) error {
	remaining := i.payloads
	for _, header := range i.headers {
		if err := restore(header.kind, remaining[:header.byteCount]); err != nil {
			return err
		}
		remaining = remaining[header.byteCount:]
	}
	return nil
}
