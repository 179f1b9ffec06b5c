package membership

import (
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// RecoveryPort is what package recovery may do to a host's membership.
type RecoveryPort struct {
	*process
	commands *commandChecker
	poller   *poller
	freezer  *freezer
	domains  *domainTable
}

// IsRunning reports whether the host may speak for its state.
func (p RecoveryPort) IsRunning() bool { return p.isRunning() }

// GetNode returns the local node.
func (p RecoveryPort) GetNode() hostid.Node { return p.self.Node }

// CheckCommand returns an error if the host cannot run an operator command that involves peers.
func (p RecoveryPort) CheckCommand() error { return p.commands.checkCommand() }

// ResolveTargets returns the distinct hosts that an operator has named.
func (p RecoveryPort) ResolveTargets(targets []string) ([]*epoch.Member, error) {
	return p.commands.resolveTargets(targets)
}

// StartPoll asks hosts whether they are running.
func (p RecoveryPort) StartPoll(run *LivenessPoll) { p.poller.startPoll(run) }

// GetPromisedBallot returns the highest recovery ballot that the host has promised.
func (p RecoveryPort) GetPromisedBallot() paxos.Ballot { return p.freezer.promise.Ballot }

// ListFrozenEpochs returns the newest epochs of the domains that wait for a recovery.
func (p RecoveryPort) ListFrozenEpochs() []*epoch.Epoch { return p.freezer.listFrozenEpochs() }

// DeclareDestroyed publishes evidence against a member to its domain.
func (p RecoveryPort) DeclareDestroyed(id hostid.ID) { p.domains.declareDestroyed(id) }

// StoreEpoch stores a recovered epoch.
func (p RecoveryPort) StoreEpoch(recovered *epoch.Epoch) error { return p.storeDecidedEpoch(recovered) }

// PromiseLate makes a host that missed the recovery of ballot ignore the destroyed hosts, as its promise would have.
func (p RecoveryPort) PromiseLate(ballot paxos.Ballot) {
	if ballot.Compare(p.freezer.promise.Ballot) > 0 {
		p.freezer.promise.Ballot = ballot
		p.appendDurable(entryRecoveryPromise, p.freezer.promise)
	}
}

// RecordReport has a round of domain record that the replica includes the ring
// that node reported for the epoch.Absence that began in epoch since.
func (p RecoveryPort) RecordReport(domain hostid.Domain, since uint32, node hostid.Node) {
	if newest := p.replica.Epoch(domain); newest != nil && newest.Absence.Since == since && newest.Absence.Contains(node) {
		p.domains.getDomain(domain).scheduler.holdReport(node, since)
	}
}
