// Package audit holds the questions that a host asks its fleet, and their answers: the check,
// lookups, the usage map, and the facts on which package command decides. It changes no state.
//
// Like the protocol components, it runs on the event loop and is deterministic.
package audit

import (
	"net/netip"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/query"
)

// propagationDelay is how long a repeated question waits for the records that are in transit.
const propagationDelay = 750 * time.Millisecond

var errNoCluster = &api.Error{Code: api.NotReady, Cause: advice.CauseNotJoined, Message: "the host has not received a cluster's ring yet; retry once it has joined"}

// Self is what a host reports about itself, beside its addresses.
type Self struct {
	Node        hostid.Node
	Incarnation uint64
	Host        api.Host
	Refusals    []Refusal
	// HasImported means that the host has claimed all its existing allocations.
	HasImported bool
	// HasConflicts means that the host has a conflict alarm.
	HasConflicts    bool
	Kernel          api.KernelReport
	KeyFingerprints []string
}

// Refusal is a link that either side has refused in the last minute. The daemon at its other end runs, but gets no poll.
type Refusal struct {
	// Endpoint is only an IP address for a dialer that has failed to authenticate.
	Endpoint string `cbor:"1,keyasint"`
	Message  string `cbor:"2,keyasint"`
}

// Host is the rest of the local host.
type Host struct {
	DescribeSelf func() Self
	ListJoiners  func() []joiners.Joiner
	// ReadKernel calls done after a new scan, which Self.Kernel then describes. change may be zero.
	ReadKernel func(change block.Change, done func(KernelState))
}

// KernelState is the result of Host.ReadKernel.
type KernelState struct {
	// UnknownSandboxCount counts the connected namespaces that show no address, and that no allocation explains.
	UnknownSandboxCount int
	// Configured holds every address that the scan has found.
	Configured []netip.Addr
	// Reserved holds the reserved addresses that a container has without an allocation.
	Reserved []netip.Addr
	// Err, if not nil, means that Configured lacks the addresses of the host's own interfaces.
	Err error
	// Overlaps lists the host's other uses of the addresses that the change adds.
	Overlaps  overlap.Findings
	LacksIPv6 bool
}

// Auditor answers the polls of other hosts, and runs its own.
type Auditor struct {
	environment *env.Environment
	network     messaging.Network
	state       *replica.Replica
	local       *allocator.Allocator
	host        Host
	dataPlane   DataPlane

	queries *query.Client[report]
	// latestCheck is nil while no check runs.
	latestCheck *check
	checkCount  int
	// delayedReportCount is the number of reports that wait for their delay.
	delayedReportCount int
	// awaitsScan holds the IDs of the requests that wait for a scan.
	awaitsScan map[uint64]bool
	// runningProbes holds the IDs of the requests that wait for DataPlane.RunProbe.
	runningProbes map[uint64]bool
	// snapshots is ordered by age, oldest first.
	snapshots []ringSnapshot
}

// New registers the auditor's handlers with network.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, local *allocator.Allocator, host Host) *Auditor {
	a := &Auditor{
		environment: environment, network: network, state: state, local: local, host: host,
		queries: query.NewClient[report](environment, network, messaging.KindAuditPoll), awaitsScan: map[uint64]bool{},
		runningProbes: map[uint64]bool{},
	}
	messaging.Register(network, messaging.KindAuditPoll, a.handlePoll)
	messaging.Register(network, messaging.KindAuditReport, a.handleReport)
	return a
}
