package env

// EntryKind identifies the payload format of a log entry. Its high four bits
// name the component that owns it. Values are part of the on-disk format.
type EntryKind = uint8

// The first entry kind of each component. A component owns 16 consecutive kinds.
const (
	NodeEntries       EntryKind = 0x10
	AllocatorEntries  EntryKind = 0x20
	ReplicaEntries    EntryKind = 0x30
	MembershipEntries EntryKind = 0x40
	OwnershipEntries  EntryKind = 0x50
	AttributeEntries  EntryKind = 0x60
	// ComponentMask selects the component bits of an EntryKind.
	ComponentMask EntryKind = 0xf0
)

// Appender is the write-ahead log. After a crash, replay yields a prefix of the
// appended entries that includes every entry that was synced.
type Appender interface {
	// Append buffers a copy of the entry and returns its sequence number, which
	// is positive and increasing. It is safe for concurrent use and does no I/O.
	Append(kind EntryKind, payload []byte) uint64
}

// SyncReporter is an Appender that reports the progress of its syncs.
type SyncReporter interface {
	// FindOldestUnsynced returns the sequence number of the oldest entry that is not durable yet.
	FindOldestUnsynced() (sequence uint64, found bool)
}

// Emit receives the entries of a snapshot. Replaying them into an empty
// component reproduces its durable state. The callee copies payload.
type Emit func(kind EntryKind, payload []byte)

// Log is the event loop's view of the write-ahead log. Protocol code never
// waits for the disk. It raises the barrier instead, and the transport holds
// every later frame until the entries before the barrier are durable. Messages
// that a host sends to itself are not held, which is safe because nothing that
// depends on them leaves the host before the barrier.
type Log struct {
	appender Appender
	last     uint64
	barrier  uint64
}

// NewLog wraps appender.
func NewLog(appender Appender) *Log { return &Log{appender: appender} }

// Appender returns the underlying log, for use outside the event loop.
func (l *Log) Appender() Appender { return l.appender }

// Append adds an entry that a crash may lose until the barrier passes it.
func (l *Log) Append(kind EntryKind, payload []byte) { l.last = l.appender.Append(kind, payload) }

// AppendDurable adds an entry and raises the barrier past it.
func (l *Log) AppendDurable(kind EntryKind, payload []byte) {
	l.Append(kind, payload)
	l.RaiseBarrier()
}

// RaiseBarrier makes every entry added through l so far, and all entries before
// them, durable before any later frame or operator reply leaves the host.
func (l *Log) RaiseBarrier() { l.barrier = l.last }

// RaiseBarrierTo is RaiseBarrier that also covers the entry with sequence, which was added through Appender.
func (l *Log) RaiseBarrierTo(sequence uint64) {
	l.last = max(l.last, sequence)
	l.RaiseBarrier()
}

// FindOldestUnsynced finds nothing unless the underlying log is a SyncReporter.
func (l *Log) FindOldestUnsynced() (sequence uint64, found bool) {
	if reporter, canReport := l.appender.(SyncReporter); canReport {
		return reporter.FindOldestUnsynced()
	}
	return 0, false
}

// GetLastSequence returns the sequence number of the last entry that was added through l.
func (l *Log) GetLastSequence() uint64 { return l.last }

// Barrier returns the sequence number that must be durable before output leaves the host.
func (l *Log) Barrier() uint64 { return l.barrier }
