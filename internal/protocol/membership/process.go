package membership

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/health"
)

// process is the daemon as every component sees it. It holds no protocol state.
type process struct {
	environment *env.Environment
	network     messaging.Network
	replica     *replica.Replica
	self        messaging.Peer
	replies     *replyQueue
	health      *health.Monitor
	// maxVoterCount replaces epoch.MaxVoterCount if it is not zero.
	maxVoterCount int
	// isRunning gates every message handler and every task.
	isRunning       func() bool
	getProposedPlan func(hostid.Domain) *block.Plan
	// changeCounts may be nil.
	changeCounts ChangeCounts
}

// domainScope binds a component to one domain.
type domainScope struct {
	*process
	id hostid.Domain
}

// newTask returns a task that does nothing once the host is stale.
func (p *process) newTask(callback func()) *env.Task {
	return env.NewTask(p.environment.Loop, func() {
		if p.isRunning() {
			callback()
		}
	})
}

func (p *process) countEvent(name string) { p.environment.Counters.Increment("membership." + name) }

func (p *process) appendDurable(kind env.EntryKind, value any) {
	p.environment.Log.AppendDurable(kind, codec.Encode(value))
}

// storeDecidedEpoch stores an epoch that this host has decided.
func (p *process) storeDecidedEpoch(next *epoch.Epoch) error {
	err := p.replica.StoreEpoch(next, replica.Local)
	if err != nil {
		p.environment.Logger.Error("cannot store a decided epoch", "error", err)
	}
	return err
}

// storeFirstEpoch stores the first epoch of a domain that this host founds for a site's joiners. The
// domain is open under the host's closures. It starts released, because all its members will have them.
func (p *process) storeFirstEpoch(first *epoch.Epoch) error {
	first.InheritPeakMemberCount(p.replica.AllEpochs()...)
	closures := p.replica.Closures()
	first.Closure = epoch.ClosureProgress{Count: closures.Count(), ReleasedCount: closures.Count()}
	if err := p.replica.StoreClosures(closures.AddOpenDomain(first.Domain), replica.Local); err != nil {
		return err
	}
	return p.storeDecidedEpoch(first)
}

// getLayout returns the division of the sites into hubs and spokes.
func (p *process) getLayout() *hubs.Layout { return hubs.ComputeLayout(p.replica.Epochs()) }

// listUndrainedNeighbors returns the active members of epochs that have a link to this host and are not drained.
func (p *process) listUndrainedNeighbors(epochs []*epoch.Epoch) []hostid.ID {
	var ids []hostid.ID
	for _, peer := range p.network.Neighbors() {
		for _, newest := range epochs {
			if member := newest.FindActiveMember(peer.Node); member != nil && !newest.ListDrainedNodes().Contains(peer.Node) {
				ids = append(ids, member.ID)
			}
		}
	}
	return ids
}

// hasEnded reports whether the replica shows id as fenced, retired or in a closed domain.
func (p *process) hasEnded(id hostid.ID) bool {
	newest := p.replica.Epoch(id.Domain)
	return p.replica.IsClosed(id.Domain) || (newest != nil && newest.IsFencedOrRetired(id))
}

func (d domainScope) getNewestEpoch() *epoch.Epoch { return d.replica.Epoch(d.id) }

func (d domainScope) isVoter() bool {
	return d.getNewestEpoch().Voters.Contains(d.self.Node) && !d.replica.IsClosed(d.id)
}
