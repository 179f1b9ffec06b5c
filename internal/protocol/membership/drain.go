package membership

import (
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// DrainSource says who has drained the host. A source cannot cancel or replace the drain of a higher one.
// Values are part of the on-disk format.
type DrainSource uint8

// The sources.
const (
	NotDrained DrainSource = iota
	DrainedByAutoscaler
	DrainedByOperator
)

// GetDrainSource returns who has drained the host, or NotDrained.
func (m *Membership) GetDrainSource() DrainSource { return m.identity.DrainSource }

// SetDrainSource durably starts or ends the drain. It requests the rounds that record the change, and that move the host's votes.
func (m *Membership) SetDrainSource(source DrainSource) {
	identity := m.identity
	releasesVotes := source != NotDrained && m.replica.Supports(replica.FeatureDrainedVotes)
	if source == identity.DrainSource && releasesVotes == identity.ReleasesVotes {
		return
	}
	if identity.isDrained() != (source != NotDrained) || releasesVotes != identity.ReleasesVotes {
		identity.DrainRecordedEpoch = identity.AnsweredEpoch + 2
		identity.OffersBeforeDrain = maps.Clone(identity.OfferedEpochs)
	}
	identity.DrainSource, identity.ReleasesVotes = source, releasesVotes
	identity.saveIdentity()
	m.domains.restartNotices()
}

// updateDrain starts to move the votes of a drained host once the cluster version allows that.
func (m *Membership) updateDrain() { m.SetDrainSource(m.identity.DrainSource) }

// ExplainRemainingVote says why the termination of the drained host could cost a domain a vote. It is empty if it cannot.
func (m *Membership) ExplainRemainingVote() string {
	epochs := slices.DeleteFunc(m.leaver.listVotingEpochs(), m.identity.hasOnlySpareVote)
	for _, newest := range m.replica.Epochs() {
		// The successor of the last epoch under which the host has answered without the drain may make it a voter.
		mayBeSelected := newest.Domain == m.Self().Domain && newest.Number+1 < m.identity.DrainRecordedEpoch
		if mayBeSelected || newest.IsGapVoter(m.self.Node) {
			epochs = append(epochs, newest)
		}
	}
	switch index := slices.IndexFunc(epochs, func(newest *epoch.Epoch) bool { return !m.EstimateQuorum(newest) }); {
	case len(epochs) == 0:
		return ""
	case index >= 0:
		return m.ExplainMissingQuorum(epochs[index])
	case !m.identity.ReleasesVotes:
		return advice.CauseVersionNotRaised.Explainf("site %q may need its vote, which a drain moves only from cluster version %d", epochs[0].Site, replica.FeatureDrainedVotes)
	case !m.hasUndrainedPeer():
		return fmt.Sprintf("it is a voter of site %q, and every other active host is drained too", epochs[0].Site)
	default:
		return fmt.Sprintf("no round has replaced it as a voter of site %q yet, which needs a reachable host that is not drained", epochs[0].Site)
	}
}

func (k *identityKeeper) isDrained() bool { return k.DrainSource != NotDrained }

// hasOnlySpareVote reports whether the host votes in newest, but neither its polls nor a successor that follows from an earlier offer need that.
func (k *identityKeeper) hasOnlySpareVote(newest *epoch.Epoch) bool {
	return newest.IsSpareVoter(k.self.Node) && !newest.PreviousVoters.Contains(k.self.Node) &&
		k.OffersBeforeDrain[newest.Domain] < newest.Number && len(k.listProxiedVotes(newest.Domain)) == 0
}

// resumeDrainRequests follows each epoch. A drained voter requests no rounds while every other host is drained, which the epoch of any domain can end.
func (t *domainTable) resumeDrainRequests() {
	if !t.identity.ReleasesVotes {
		return
	}
	for _, newest := range t.replica.Epochs() {
		if t.identity.needsDrainRound(newest) && !t.getDomain(newest.Domain).notices.retry.IsScheduled() {
			t.getDomain(newest.Domain).notices.retry.restartWithin(0)
		}
	}
}

// isRetainedVoter reports whether a round has had the host's drain, and has found no host to take over its vote in newest.
func (k *identityKeeper) isRetainedVoter(newest *epoch.Epoch) bool {
	return k.ReleasesVotes && !k.isLeaving && newest.Number >= k.DrainRecordedEpoch && newest.Voters.Contains(k.self.Node) && newest.ListDrainedNodes().Contains(k.self.Node)
}

// hasUndrainedPeer reports whether another active host, of any domain, could take over a vote.
func (p *process) hasUndrainedPeer() bool {
	return epoch.HasUndrainedMember(p.replica.Epochs(), func(node hostid.Node) bool { return node == p.self.Node })
}

// needsDrainRound reports whether the domain of newest has yet to learn of a drain or its end, or to replace the drained host as a voter.
func (k *identityKeeper) needsDrainRound(newest *epoch.Epoch) bool {
	if newest.Number < k.DrainRecordedEpoch && newest.HasState(k.getAdmittedID(), epoch.Active) {
		return true
	}
	return k.ReleasesVotes && k.mayBeVoter(newest) && !k.hasOnlySpareVote(newest) && k.hasUndrainedPeer() && !newest.IsObsolete(k.replica.Epochs(), k.replica.Ring(), k.self.Node)
}
