// Package audit asks the hosts of the fleet what they hold. It implements the
// fleet-wide check, address lookups and the usage map, and changes no state.
//
// Like the protocol components, it runs on the event loop and is deterministic.
package audit

import (
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

var errNoCluster = &api.Error{Code: api.NotReady, Message: "the host has not received a cluster's ring yet; see `ringlet status`"}

// Self is what a host reports about itself, beside its addresses.
type Self struct {
	Node hostid.Node
	Host api.Host
	// HasImported means that the host has claimed all its existing allocations.
	HasImported bool
	// HasConflicts means that the host has a conflict alarm.
	HasConflicts bool
	Kernel       api.KernelReport
	// ConfiguredAddresses holds every address that the latest scan found.
	ConfiguredAddresses []netip.Addr
}

// Auditor answers the polls of other hosts, and runs its own.
type Auditor struct {
	environment  *env.Environment
	network      messaging.Network
	state        *replica.Replica
	local        *allocator.Allocator
	describeSelf func() Self

	polls map[uint64]*poll
	// latestCheck is nil while no check runs.
	latestCheck *check
	checkCount  int
	// delayedReportCount is the number of reports that wait for their delay.
	delayedReportCount int
}

// New registers the auditor's handlers with network.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica, local *allocator.Allocator, describeSelf func() Self) *Auditor {
	a := &Auditor{environment: environment, network: network, state: state, local: local, describeSelf: describeSelf, polls: map[uint64]*poll{}}
	messaging.Register(network, messaging.KindAuditPoll, a.handlePoll)
	messaging.Register(network, messaging.KindAuditReport, a.handleReport)
	return a
}

// ImportStatus lists the hosts that stand in the way of finishing an import.
type ImportStatus struct {
	NotImported, Unreached []api.Host
}

// GetImportStatus asks every host whether it has imported, and calls done once.
func (a *Auditor) GetImportStatus(done func(ImportStatus, error)) {
	if err := a.admitOperation(); err != nil {
		done(ImportStatus{}, err)
		return
	}
	var notImported []api.Host
	a.pollFleet(pollRequest{}, a.listTargets(), func(_ hostid.Node, answer *report) {
		if !answer.HasImported {
			notImported = append(notImported, answer.describeHost())
		}
	}, func(unreached targetSet) {
		done(ImportStatus{sortHosts(notImported), unreached.listHosts()}, nil)
	})
}
