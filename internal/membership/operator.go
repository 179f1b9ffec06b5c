package membership

import (
	"errors"

	"ringlet/internal/epoch"
	"ringlet/internal/hostid"
	"ringlet/internal/replica"
)

// InitOptions are the parameters of Init.
type InitOptions struct {
	// NeedsImport restricts the new cluster to claims until the import is finished.
	NeedsImport bool
}

// InitResult is the outcome of Init.
type InitResult struct {
	Cluster replica.ClusterID
	// IsNew is false if the host already belonged to the cluster.
	IsNew bool
	// MemberCount is the number of members of all domains.
	MemberCount int
}

// Init founds a cluster and calls done once. It is safe to repeat.
func (m *Membership) Init(options InitOptions, done func(InitResult, error)) {
	done(InitResult{}, errors.ErrUnsupported)
}

// Requirement names what the reclaim of a host's space is waiting for.
type Requirement string

// The requirements.
const (
	NeedsNothing  Requirement = ""
	NeedsEvidence Requirement = "evidence"
	NeedsQuorum   Requirement = "quorum"
	NeedsBlockers Requirement = "blockers"
)

// HostReport describes the reclaim of one host's space.
type HostReport struct {
	ID                   hostid.ID
	Name, Site, Endpoint string
	// State is "active", "suspended", "fenced" or "retired".
	State string
	// OwnedCount is the number of addresses that the host owns.
	OwnedCount int
	Missing    Requirement
	// Blockers lists the unfenced members that may hold an unreported grant.
	Blockers []*epoch.Member
	// IsRefused means that Reclaim recorded no evidence for the host.
	IsRefused bool
	// Explanation states the situation, or the reason for a refusal, and the next step.
	Explanation string
}

// Reclaim asks the domain of each target, an identity or an unambiguous name,
// what is missing, and records evidence if destroyed is true. It calls done
// once, with an error only for an invalid target or a host that is not ready.
func (m *Membership) Reclaim(targets []string, destroyed bool, done func([]HostReport, error)) {
	done(nil, errors.ErrUnsupported)
}

// ListUnreachableHosts reports on every suspended, fenced or unreachable member
// of every domain. It sends nothing.
func (m *Membership) ListUnreachableHosts() []HostReport { return nil }

// RecoverOptions are the parameters of Recover.
type RecoverOptions struct {
	// Destroyed lists, by identity or unambiguous name, every host of the fleet
	// that is gone for good and is not fenced yet. All others must be reachable.
	Destroyed []string
}

// RecoverResult is the outcome of Recover.
type RecoverResult struct {
	// Epochs holds the recovered epoch of each domain that had lost its quorum.
	Epochs []*epoch.Epoch
}

// Recover gives new voters to every domain that has lost its quorum, and calls
// done once. The caller must have the operator's confirmation that no daemon
// unknown to the fleet is running.
func (m *Membership) Recover(options RecoverOptions, done func(RecoverResult, error)) {
	done(RecoverResult{}, errors.ErrUnsupported)
}

// FenceHook asks the inventory which of hosts are destroyed. It must call done
// exactly once, on the event loop, with no identities after a failure.
type FenceHook = func(hosts []*epoch.Member, done func(destroyed []hostid.ID))

// SetFenceHook sets the fence hook, before Start.
func (m *Membership) SetFenceHook(hook FenceHook) {}
