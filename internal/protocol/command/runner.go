// Package command runs the operators' commands, each with its guard. The daemon and the
// simulator both call it, on the event loop, and reply once the log's barrier is durable.
//
// Silence is never consent. Where a host does not answer, a command either refuses, or
// proceeds and names that host. The comment of each command says which.
package command

import (
	"fmt"
	"net/netip"
	"strings"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/node"
)

// maxListedCount limits the elements that one error names.
const maxListedCount = 20

// DriverState is what the daemon knows about its host, and the node does not.
type DriverState struct {
	// HasImported means that the host has claimed all its existing allocations.
	HasImported bool
	// HasConflicts means that the daemon has a conflict alarm of its own.
	HasConflicts bool
	Kernel       api.KernelReport
	// Refusals lists the peers that have recently failed to authenticate.
	Refusals        []audit.Refusal
	KeyFingerprints []string
}

// Driver is the daemon or the simulator.
type Driver struct {
	GetState func() DriverState
	// RunInBackground runs work, which may block, and then done on the event loop.
	RunInBackground func(work, done func())
	// ReadInterfaces returns the addresses of the host's own interfaces, even if its scan is off. It may block.
	ReadInterfaces func() ([]overlap.Interface, error)
	// ReadServiceCIDRs asks Kubernetes for the current ranges, and blocks. It may be nil.
	ReadServiceCIDRs func() ([]netip.Prefix, error)
}

// Runner runs the commands of one host. Each calls its done function once.
type Runner struct {
	// Auditor serves the commands that change nothing.
	Auditor *audit.Auditor

	environment *env.Environment
	node        *node.Node
	driver      Driver
	// planChanges holds the unfinished calls of ChangePlan, oldest first.
	planChanges []*planChange
}

// NewRunner must precede the start of host.
func NewRunner(environment *env.Environment, host *node.Node, driver Driver) *Runner {
	r := &Runner{environment: environment, node: host, driver: driver}
	r.Auditor = audit.New(environment, host.Network, host.Replica, host.Allocator, audit.Host{DescribeSelf: r.describeSelf, ListJoiners: host.Joiners.ListJoiners, ReadKernel: r.readKernel})
	return r
}

func (r *Runner) describeSelf() audit.Self {
	peer, state := r.node.Peer(), r.driver.GetState()
	self := audit.Self{
		Node: peer.Node, Incarnation: peer.Incarnation, Host: api.Host{Name: peer.Name, Site: peer.Site}, HasImported: state.HasImported, Kernel: state.Kernel, Refusals: state.Refusals,
		HasConflicts:    state.HasConflicts || len(r.node.Ownership.ListConflicts()) > 0 || r.node.Overlay.ExplainForeignCluster() != "",
		KeyFingerprints: state.KeyFingerprints,
	}
	if id := r.node.Membership.Self(); !id.IsZero() {
		self.Host.ID = id.String()
	}
	for _, problem := range r.node.Overlay.ListProblems() {
		// A member with an old key also dials its peers, which an unrelated daemon does not.
		if problem.IsRefusal && (!problem.MayBeUnrelated || len(state.Refusals) > 0) {
			self.Refusals = append(self.Refusals, audit.Refusal{Endpoint: problem.Endpoint, Message: problem.Message})
		}
	}
	return self
}

func (r *Runner) readKernel(change block.Change, done func(audit.KernelState)) {
	var state audit.KernelState
	plan := r.node.Replica.Plan()
	// `import` reads the host's own interfaces even without a scan, so the guard of its end needs them too.
	needsHostAddresses := r.node.Replica.IsImporting() && r.node.Gate.LatestScan().Restriction == gate.DisabledRestriction
	r.driver.RunInBackground(func() {
		if needsHostAddresses {
			var interfaces []overlap.Interface
			interfaces, state.Err = r.driver.ReadInterfaces()
			for _, configured := range interfaces {
				state.Configured = append(state.Configured, configured.Address.Addr())
			}
		}
		// After an error, as for a zero change, next is plan.
		if next, _ := plan.Apply(change); next != plan {
			addition := overlap.ComputeAddition(plan, next)
			network := r.node.ReadNetwork(addition.OverlapsRoute)
			if r.driver.ReadServiceCIDRs != nil && !addition.IsEmpty() {
				network.AddServiceCIDRs(r.driver.ReadServiceCIDRs())
			}
			state.Overlaps, state.LacksIPv6 = addition.FindOverlaps(network), network.LacksIPv6
		}
	}, func() {
		r.node.Allocator.Quarantine.AwaitScan(func() {
			state.Configured = append(state.Configured, r.node.Gate.LatestScan().Addresses...)
			state.Reserved = r.node.Gate.ListReservedWithoutAllocation()
			sandboxes, _ := r.node.Gate.ListUnknownSandboxes()
			state.UnknownSandboxCount = len(sandboxes)
			done(state)
		})
	})
}

// refuseCommand counts the refusal of a guard, and returns its error.
func (r *Runner) refuseCommand(cause advice.Cause, format string, arguments ...any) *api.Error {
	r.environment.Counters.Increment("command.refused_" + string(cause))
	return api.NewRefusal(api.OperationFailed, cause, format, arguments...)
}

// formatList formats the first of elements with verb, and counts the rest.
func formatList[Element any](verb string, elements []Element) string {
	if len(elements) == 0 {
		return "none"
	}
	var texts []string
	for _, element := range elements[:min(len(elements), maxListedCount)] {
		texts = append(texts, fmt.Sprintf(verb, element))
	}
	if len(elements) > maxListedCount {
		texts = append(texts, fmt.Sprintf("and %d more", len(elements)-maxListedCount))
	}
	return strings.Join(texts, ", ")
}
