// Package history defines the record of a run: every request with its reply,
// every fault and every observation of a daemon, as JSON Lines. A file whose
// name ends in .zst is compressed with Zstandard.
package history

import (
	"net/netip"
	"time"

	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

// Microseconds is a duration, or an offset from the start of the trace on the
// monotonic clock. Offsets during the cold start are negative.
type Microseconds int64

// Units of Microseconds.
const (
	Millisecond Microseconds = 1000
	Second                   = 1000 * Millisecond
)

// ToMicroseconds converts duration.
func ToMicroseconds(duration time.Duration) Microseconds {
	return Microseconds(duration.Microseconds())
}

// FromTraceTime converts an offset or a duration of a trace.
func FromTraceTime(offset trace.Milliseconds) Microseconds { return ToMicroseconds(offset.Duration()) }

// Duration converts m.
func (m Microseconds) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Seconds converts m.
func (m Microseconds) Seconds() float64 { return float64(m) / float64(Second) }

// Milliseconds converts m.
func (m Microseconds) Milliseconds() float64 { return float64(m) / float64(Millisecond) }

func (m Microseconds) String() string { return m.Duration().String() }

// A record's Op is one of a trace's, or one of these.
const (
	// Begin is the first record of a file, and holds Run.
	Begin trace.Op = "begin"
	// ColdStart is scheduled when the first daemon starts, sent with `ringlet
	// init`, and done when every local host serves.
	ColdStart trace.Op = "cold_start"
	// Serving holds the identity of a host when it first serves after a start.
	Serving trace.Op = "serving"
	// Sample holds a host's free, owned, range and grant counts.
	Sample trace.Op = "sample"
	// Digest holds a host's ring digest after healing, recorded when it changes.
	Digest trace.Op = "digest"
	// Resources holds Usage and a full Status at each end of the measured phase.
	Resources trace.Op = "resources"
	// Listing holds a host's Allocations, after a restart or during Settle.
	Listing trace.Op = "listing"
	// Ring holds a host's final digest, its RingHash and, for some hosts, Ranges.
	Ring trace.Op = "ring"
	// Voters holds the Hosts that vote in Site, as a host of that site knows them. It is recorded when they change.
	Voters trace.Op = "voters"
	// Propagation holds Arrivals of one machine. Its Hosts had logs that could not be used.
	Propagation trace.Op = "propagation"
	// Reclaimed is when the destroyed Host was first seen to own no range.
	Reclaimed trace.Op = "reclaimed"
	// Crash is an exit of a daemon that the testbed did not cause.
	Crash trace.Op = "crash"
	// DiskProbe holds SyncTimes.
	DiskProbe trace.Op = "disk_probe"
	// RoundTripProbe holds the RoundTripTimes of TCP handshakes with other machines.
	RoundTripProbe trace.Op = "round_trip_probe"
	// MachineLoad holds the CPUTicks and the Activity of the machine during its Duration.
	MachineLoad trace.Op = "machine_load"
	// Progress asserts that each request sent before At has an earlier record.
	Progress trace.Op = "progress"
	// Outage is a period in which a machine was frozen or without power.
	Outage trace.Op = "outage"
	// Settle is when the trace has ended and every fault is undone.
	Settle trace.Op = "settle"
	// End is the last record of a complete file.
	End trace.Op = "end"
)

// Run describes the part of a run that one file covers.
type Run struct {
	// Trace lists only the hosts of this machine.
	Trace        trace.Header `json:"trace"`
	NetworkMode  string       `json:"network_mode"`
	MachineIndex int          `json:"machine_index"`
	MachineCount int          `json:"machine_count"`
	// IsPollingContinuously is set if digests were polled throughout the measured
	// phase, and not only after each heal.
	IsPollingContinuously bool `json:"polls_continuously,omitempty"`
	// TimedOffsetStride, if above 1, divides the first offset of each record that was timed.
	TimedOffsetStride uint32 `json:"timed_offset_stride,omitempty"`
	// Origin is offset 0 on the wall clock. BootOrigin is the same instant on the
	// monotonic clock of the boot BootID, which survives a jump of the wall clock.
	Origin     time.Time     `json:"origin"`
	BootID     string        `json:"boot_id"`
	BootOrigin time.Duration `json:"boot_origin_ns"`
}

// Usage is the resource consumption of a daemon process since it started.
type Usage struct {
	PID               int          `json:"pid"`
	ResidentBytes     int64        `json:"resident_bytes"`
	PeakResidentBytes int64        `json:"peak_resident_bytes"`
	CPUTime           Microseconds `json:"cpu_us"`
}

// CPUTicks are sums over the processors that the driver may use, in the unit of /proc/stat.
type CPUTicks struct {
	Total int64 `json:"total"`
	// Idle includes waiting for a disk. Steal is the time that the hypervisor withheld.
	Idle  int64 `json:"idle"`
	Steal int64 `json:"steal"`
	// Driver is the time of the testbed's own process.
	Driver int64 `json:"driver"`
	// Daemons is the time of the daemons that ran at the end of the period.
	Daemons int64 `json:"daemons,omitempty"`
	// SoftIRQ is mostly the kernel's processing of packets.
	SoftIRQ int64 `json:"soft_irq,omitempty"`
}

// Activity describes the whole machine. A field is 0 if the kernel does not provide it.
type Activity struct {
	// CPUPressure and IOPressure are the times in which some task waited for a processor, or for a disk.
	CPUPressure int64 `json:"cpu_pressure_ms"`
	IOPressure  int64 `json:"io_pressure_ms"`
	// WrittenKibibytes went to all disks, and SentKibibytes to the busiest interface other than loopback.
	WrittenKibibytes int64 `json:"written_kib"`
	SentKibibytes    int64 `json:"sent_kib"`
}

// Arrival describes one ring record, by its first offset and its version.
type Arrival struct {
	Offset  uint32 `json:"o"`
	Version uint64 `json:"v"`
	// First is when the first host of the machine had the record. Last is when the
	// last had it or a later one, or the end of the run if that never happened.
	First Microseconds `json:"f"`
	Last  Microseconds `json:"l"`
	// IsReceived means that every host of the machine had the record from a peer, so none is its author.
	IsReceived bool `json:"r,omitempty"`
}

// Record is one line of a history. Records are in order of completion.
type Record struct {
	Op        trace.Op `json:"op"`
	Host      string   `json:"host,omitempty"`
	Container string   `json:"container,omitempty"`
	// The action was scheduled for At, began Lag later and then took Duration.
	At       Microseconds `json:"at_us"`
	Lag      Microseconds `json:"lag_us,omitempty"`
	Duration Microseconds `json:"duration_us,omitempty"`
	// Reply is the result of a request. For a fault, Message is set if it failed.
	localapi.Reply
	// Pool is the one that an allocation requested.
	Pool string `json:"pool,omitempty"`
	// Claimed is the specific address that an allocation requested.
	Claimed      netip.Addr `json:"claimed,omitzero"`
	IsConfigured bool       `json:"configured,omitempty"`
	// IsQueued marks a request whose Lag includes a wait for an earlier request
	// or fault, and so is not the driver's own scheduling lag.
	IsQueued bool `json:"queued,omitempty"`
	// IsSynthetic marks a request that the driver added to the trace.
	IsSynthetic bool `json:"synthetic,omitempty"`

	*Detail
}

// Detail holds the fields that requests do not use, which keeps theirs small.
type Detail struct {
	Run         *Run                  `json:"run,omitempty"`
	Site        string                `json:"site,omitempty"`
	Hosts       []string              `json:"host_names,omitempty"`
	Groups      [][]string            `json:"groups,omitempty"`
	OneWay      bool                  `json:"one_way,omitempty"`
	Status      localapi.Status       `json:"status,omitzero"`
	Arguments   []string              `json:"arguments,omitempty"`
	Arrivals    []Arrival             `json:"arrivals,omitempty"`
	GrantCount  int64                 `json:"grant_count,omitempty"`
	Usage       Usage                 `json:"usage,omitzero"`
	CPUTicks    CPUTicks              `json:"cpu_ticks,omitzero"`
	Activity    Activity              `json:"activity,omitzero"`
	Allocations []localapi.Allocation `json:"allocations,omitempty"`
	Ranges      []localapi.Range      `json:"ranges,omitempty"`
	// RingHash is computed by the testbed from the ranges that the host returned.
	RingHash       string         `json:"ring_hash,omitempty"`
	SyncTimes      []Microseconds `json:"sync_times_us,omitempty"`
	RoundTripTimes []Microseconds `json:"round_trip_times_us,omitempty"`
}

// SentAt returns when the action began.
func (r *Record) SentAt() Microseconds { return r.At + r.Lag }

// CompletedAt returns when the action completed.
func (r *Record) CompletedAt() Microseconds { return r.SentAt() + r.Duration }

// SetTimes derives Lag and Duration from At, sent and done.
func (r *Record) SetTimes(sent, done Microseconds) { r.Lag, r.Duration = sent-r.At, done-sent }

// The driver observes, and the checker judges, with the same deadlines.
const (
	// ConvergenceDeadline is the promised time from healing to agreement.
	ConvergenceDeadline = 30 * Second
	// StableDisagreement is how long two hosts must keep the same differing
	// views before the difference is no longer attributed to a change in transit.
	StableDisagreement = 5 * Second
	// VoterPollInterval is the time between two readings of a site's voters on one machine.
	VoterPollInterval = 2 * Second
)
