// Package trace defines workload traces: a header that lists the hosts,
// followed by timed requests and faults, encoded as JSON Lines.
package trace

import (
	"math"
	"net/netip"
	"time"
)

// Op names the kind of an event.
type Op string

// The operations of a trace.
const (
	Allocate     Op = "allocate"
	Release      Op = "release"
	Partition    Op = "partition"
	Heal         Op = "heal"
	Pause        Op = "pause"
	Resume       Op = "resume"
	Kill         Op = "kill"
	Restart      Op = "restart"
	Reboot       Op = "reboot"
	SnapshotDisk Op = "snapshot_disk"
	RestoreDisk  Op = "restore_disk"
	WipeDisk     Op = "wipe_disk"
	Join         Op = "join"
	Leave        Op = "leave"
	Destroy      Op = "destroy"
	// Upgrade restarts a daemon with the current executable.
	Upgrade Op = "upgrade"
	// Command runs a ringlet client command on a host, until it succeeds.
	Command Op = "command"
	// SyncFloor and MemoryFloor send a start to a minimal server beside the daemon,
	// which replies after a group commit, or at once.
	SyncFloor   Op = "sync_floor"
	MemoryFloor Op = "memory_floor"
)

// InventoryCommand prints the name of every machine that exists. It is on the
// PATH of each Command, for `ringlet recover --inventory-command`.
const InventoryCommand = "list-machines"

// IsRequest reports whether op is a client request rather than a fault.
func (op Op) IsRequest() bool { return op == Allocate || op == Release || op.IsFloor() }

// IsFloor reports whether op is a request to a floor server.
func (op Op) IsFloor() bool { return op == SyncFloor || op == MemoryFloor }

// IsNetworkFault reports whether op applies to the network rather than a host.
func (op Op) IsNetworkFault() bool { return op == Partition || op == Heal }

// Milliseconds is a duration, or an offset from the start of the trace.
type Milliseconds float64

// ToMilliseconds converts duration, keeping microsecond precision.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

// Duration converts m, rounded to the nearest microsecond.
func (m Milliseconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(m)*1000)) * time.Microsecond
}

// Host is a founding host.
type Host struct {
	Name string `json:"name"`
	Site string `json:"site"`
}

// Burst announces a deploy burst, so that the driver can prepare for it and the
// checker can report on it. Its requests are ordinary events.
type Burst struct {
	At       Milliseconds `json:"at_ms"`
	Duration Milliseconds `json:"duration_ms"`
	Hosts    []string     `json:"hosts"`
	// From DrainFrom until At, the driver starts unmeasured filler containers on
	// each of Hosts until it has fewer than FreeLimit free addresses.
	DrainFrom Milliseconds `json:"drain_from_ms"`
	FreeLimit int          `json:"free_limit"`
	// HasFloors makes the driver start a floor server beside each of Hosts.
	HasFloors bool `json:"floors,omitempty"`
}

// Depots are small sites that reach only the sites that are no depots. All hosts of one depot share its link.
type Depots struct {
	Sites []string `json:"sites"`
	// KilobitsPerSecond is the rate of each direction of each link.
	KilobitsPerSecond int `json:"kbit_per_second"`
}

// Header is the first line of a trace. Only CIDR and Hosts are required.
type Header struct {
	CIDR  netip.Prefix `json:"cidr"`
	Hosts []Host       `json:"hosts"`
	// MeasureFrom ends the warm-up, which is checked but not timed.
	MeasureFrom Milliseconds `json:"measure_from_ms,omitempty"`
	// End extends the run beyond the last event.
	End    Milliseconds `json:"end_ms,omitempty"`
	Bursts []Burst      `json:"bursts,omitempty"`
	Depots Depots       `json:"depots,omitzero"`
	// Phases name the periods of the load for the report. By default they are the warm-up and the measured phase.
	Phases []Phase `json:"phases,omitempty"`
}

// Phase covers the events that are scheduled in [From, Until).
type Phase struct {
	Name  string       `json:"name"`
	From  Milliseconds `json:"from_ms"`
	Until Milliseconds `json:"until_ms"`
}

// Event is one request or fault.
type Event struct {
	At   Milliseconds `json:"at_ms"`
	Op   Op           `json:"op"`
	Host string       `json:"host,omitempty"`
	// The Container of a join, if any, starts as soon as the host serves.
	Container string `json:"container,omitempty"`
	// Pool is the one that an allocate event requests.
	Pool string `json:"pool,omitempty"`
	// Address makes an allocate event claim that specific address.
	Address netip.Addr `json:"address,omitzero"`
	// IsConfigured claims Address as an import does, so that it may leave the host after its release.
	IsConfigured bool       `json:"configured,omitempty"`
	Site         string     `json:"site,omitempty"`
	Groups       [][]string `json:"groups,omitempty"`
	OneWay       bool       `json:"one_way,omitempty"`
	// Arguments are those of a command, such as ["cluster-version", "raise"].
	Arguments []string `json:"arguments,omitempty"`
}

// Source streams a trace.
type Source interface {
	Header() Header
	// ReadEvent returns the next event in time order, or io.EOF.
	ReadEvent() (Event, error)
}
