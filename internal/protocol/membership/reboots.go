package membership

import (
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// This file applies the rules of package epoch for voters that have rebooted. See epoch.Gap.

// RecordReboot draws a new boot token. It must precede Start if the disk may be an old copy.
func (m *Membership) RecordReboot() {
	m.identity.BootToken = m.environment.Random.Uint64() | 1
	m.identity.saveIdentity()
}

// RecordConfirmation requests the rounds that record the boot token.
func (m *Membership) RecordConfirmation() {
	for _, newest := range m.replica.Epochs() {
		// Until a round has recorded the token, the loss of another voter can leave a gap.
		if m.isRunning() && m.identity.isRebootedVoter(newest) {
			m.domains.getDomain(newest.Domain).notices.notifyVoters(notice{HasRebooted: true}, 0)
		}
	}
}

func (k *identityKeeper) isRebootedVoter(newest *epoch.Epoch) bool {
	return newest.IsRebootedVoter(k.self.Node, k.BootToken)
}

// spareVoterCheck collects the voters that have acknowledged one quorum write or proposal.
type spareVoterCheck struct {
	voters           paxos.NodeSet
	hasRebootedVoter bool
	// isWaived means that a spare voter has already failed to answer in time.
	isWaived bool
}

// recordVoter reports whether the voters so far include a spare one, or need none.
func (c *spareVoterCheck) recordVoter(newest *epoch.Epoch, node hostid.Node, bootToken uint64) bool {
	if c.voters == nil {
		c.voters = paxos.NodeSet{}
	}
	c.voters[node] = true
	c.hasRebootedVoter = c.hasRebootedVoter || newest.IsRebootedVoter(node, bootToken)
	return !c.hasRebootedVoter || c.isWaived || newest.Voters.HasSpareVoter(c.voters)
}

// hasCompleteQuorum reports whether the poll has its quorum, and the spare voters that it needs.
func (r *round) hasCompleteQuorum() bool { return r.hasQuorum() && !r.lacksSpareVoter() }

func (r *round) lacksSpareVoter() bool { return len(r.polled.FindNewGaps(r.result.BootTokens)) > 0 }

// recordAcceptance reports whether the proposal is decided.
func (r *round) recordAcceptance(from hostid.Node, message *acceptance) bool {
	hasMajority := r.proposer.RecordAcceptance(from)
	return r.spareVoter.recordVoter(r.polled, from, message.BootToken) && hasMajority
}

// isNeededForGap reports whether an expired write of a gap's silent voter may be the only copy of a completed one.
// An export that no round could still decide is not.
func (d domainScope) isNeededForGap(held storedWrite) bool {
	newest, exports := d.getNewestEpoch(), held.Write.Exports
	return newest.HasGapAt(held.Header.Epoch) &&
		(len(exports) == 0 || (!newest.IsRetired(exports[0].Author) && exports.Validate(d.replica.Plan().Size()) == nil))
}
