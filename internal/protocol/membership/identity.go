package membership

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// maxInheritedCount limits identityRecord.Inherited. The rows of further identities need other evidence.
const maxInheritedCount = 1024

// phase is the stage of the host's latest identity. Values are part of the on-disk format.
type phase uint8

const (
	// phaseNone means that the data directory has never had an identity.
	phaseNone phase = iota
	// phasePending means that the first admission has not completed.
	phasePending
	phaseAdmitted
	// phaseEnded means that the identity was abandoned, fenced or closed, and that the host takes a new one.
	phaseEnded
	phaseLeft
)

// identityRecord is the durable state of the host's latest identity.
type identityRecord struct {
	ID    hostid.ID `cbor:"1,keyasint"`
	Phase phase     `cbor:"2,keyasint,omitempty"`
	// AdmittedEpoch is the highest epoch under which an admission has completed.
	AdmittedEpoch uint32 `cbor:"3,keyasint,omitempty"`
	// RequestedEpoch and AnsweredEpoch are the highest epochs of an admission
	// request and of an answer. A table that shows higher ones proves the state stale.
	RequestedEpoch uint32 `cbor:"4,keyasint,omitempty"`
	AnsweredEpoch  uint32 `cbor:"5,keyasint,omitempty"`
	// Abandoned lists the earlier identities whose first admission did not
	// complete, until they are fenced or retired.
	Abandoned   []hostid.ID `cbor:"6,keyasint,omitempty"`
	StaleReason string      `cbor:"7,keyasint,omitempty"`
	// OfferedEpochs holds, for other domains, the last epoch whose successor may borrow this host as a voter.
	OfferedEpochs map[hostid.Domain]uint32 `cbor:"8,keyasint,omitempty"`
	// Closed lists the admitted identities that closures have ended since the host was last fenced.
	Closed []closedIdentity `cbor:"16,keyasint,omitempty"`
	// Inherited lists the abandoned identities of hosts that have left. This host publishes the evidence for them.
	Inherited []hostid.ID `cbor:"17,keyasint,omitempty"`
	// BootToken is random, and changes with each reboot. It is 0 until the first.
	BootToken uint64 `cbor:"20,keyasint,omitempty"`
	// AnsweredCount is the host's change count at its first answer under AnsweredEpoch.
	AnsweredCount uint64 `cbor:"21,keyasint,omitempty"`
	// DrainSource outlasts the identity.
	DrainSource DrainSource `cbor:"22,keyasint,omitempty"`
	// ReleasesVotes means that the host is drained, and that the cluster version has replica.FeatureDrainedVotes.
	ReleasesVotes bool `cbor:"26,keyasint,omitempty"`
	// DrainRecordedEpoch is the first epoch that cannot follow from an answer before the latest start or end of a drain, or of ReleasesVotes.
	DrainRecordedEpoch uint32 `cbor:"23,keyasint,omitempty"`
	// OffersBeforeDrain is OfferedEpochs at that time.
	OffersBeforeDrain map[hostid.Domain]uint32 `cbor:"25,keyasint,omitempty"`
	// Delegations holds the votes for which this host is the proxy. Once it has left, it passes them on, with its own.
	Delegations []*delegatedVote `cbor:"24,keyasint,omitempty"`
}

// identityKeeper holds the host's identity, and logs what the host has done under it.
type identityKeeper struct {
	*process
	staleness  *staleDetector
	exports    *exporter
	unreported *unreportedAddresses

	identityRecord
	// isSynchronized means that, since the process started, the replica has
	// included that of a peer in the cluster.
	isSynchronized bool
	// mayJoinEarly means that this process has drawn the node ID, and that the supplier of the site's tables has no row for it.
	mayJoinEarly bool
	// stalled holds, oldest first, the epochs under which a first admission of this process has timed out.
	stalled []header
	// needsInspection is the argument of SetInspectionCheck, or nil.
	needsInspection func() bool
	// unownedSource is the argument of SetUnownedSource, or nil.
	unownedSource func(reported *block.Set) []block.Offset
	// mayJoin, if not nil, is the condition of the first admission.
	mayJoin   func() bool
	isLeaving bool
	observers []func()
}

func (k *identityKeeper) getAdmittedID() hostid.ID {
	if k.Phase != phaseAdmitted {
		return hostid.ID{}
	}
	return k.ID
}

func (k *identityKeeper) getEligibleEpoch() uint32 {
	newest := k.replica.Epoch(k.getAdmittedID().Domain)
	if newest == nil {
		return 0
	}
	if member := newest.FindMember(k.ID); member != nil {
		return max(k.AdmittedEpoch, newest.GetInterval(member).LastEligible)
	}
	return k.AdmittedEpoch
}

func (k *identityKeeper) isEligible() bool {
	newest := k.replica.Epoch(k.getAdmittedID().Domain)
	return newest != nil && k.StaleReason == "" && newest.IsEligible(k.ID, k.AdmittedEpoch)
}

func (k *identityKeeper) hasLeft() bool { return k.Phase == phaseLeft }

// hasIdentity reports whether the latest identity is pending or admitted.
func (k *identityKeeper) hasIdentity() bool {
	return k.Phase == phasePending || k.Phase == phaseAdmitted
}

func (k *identityKeeper) saveIdentity() { k.appendDurable(entryIdentity, k.identityRecord) }

func (k *identityKeeper) setPhase(next phase) {
	k.Phase = next
	k.saveIdentity()
}

// createIdentity starts a first admission under newest.
func (k *identityKeeper) createIdentity(newest *epoch.Epoch) {
	k.identityRecord = identityRecord{
		ID:             hostid.ID{Domain: newest.Domain, Epoch: newest.Number, Node: k.self.Node},
		RequestedEpoch: newest.Number, Abandoned: k.Abandoned, Closed: k.Closed, Inherited: k.Inherited, OfferedEpochs: k.OfferedEpochs, BootToken: k.BootToken,
		DrainSource: k.DrainSource, ReleasesVotes: k.ReleasesVotes, Delegations: k.Delegations,
	}
	if k.isAbandoned(k.ID) {
		// The host is back from another domain of its site, and this one has decided nothing since.
		// So no evidence against the identity can exist, but the host may have answered under it.
		k.Abandoned = slices.DeleteFunc(slices.Clone(k.Abandoned), func(id hostid.ID) bool { return id == k.ID })
		k.AnsweredEpoch = newest.Number
	}
	k.setPhase(phasePending)
	k.countEvent("identity_created")
}

// abandonIdentity ends an identity whose first admission has not completed.
func (k *identityKeeper) abandonIdentity() {
	k.countEvent("identity_abandoned")
	k.Abandoned = append(k.Abandoned, k.ID)
	k.setPhase(phaseEnded)
}

// inheritEvidence takes over the abandoned identities of a host that has left, and reports whether any is new.
func (k *identityKeeper) inheritEvidence(abandoned []hostid.ID) (hasAdded bool) {
	for _, id := range abandoned {
		if len(k.Inherited) < maxInheritedCount && id.Node != k.self.Node && !k.isResolved(id) && !slices.Contains(k.Inherited, id) {
			k.Inherited, hasAdded = append(k.Inherited, id), true
		}
	}
	if hasAdded {
		k.saveIdentity()
	}
	return hasAdded
}

// isResolved reports whether an inherited identity has ended, or is in use again, as by a restored disk.
func (k *identityKeeper) isResolved(id hostid.ID) bool {
	newest := k.replica.Epoch(id.Domain)
	if newest == nil || k.hasEnded(id) {
		return true
	}
	member := newest.FindMember(id)
	return member != nil && newest.GetInterval(member).LastAnswered > id.Epoch
}

// updateIdentity applies the newest epoch of any domain to the identity.
func (k *identityKeeper) updateIdentity(newest *epoch.Epoch) {
	founder := hostid.ID{Domain: newest.Domain, Epoch: epoch.FounderEpoch, Node: k.self.Node}
	if k.Phase == phaseNone && newest.FindMember(founder) != nil && !k.replica.IsClosed(newest.Domain) {
		// A copy of the data directory from before init would adopt a share that it has granted since.
		if !k.isSynchronized {
			return
		}
		k.ID = founder
		k.setPhase(phaseAdmitted)
	}
	if k.staleness.detectStaleTable(newest) {
		return
	}
	k.Abandoned = slices.DeleteFunc(k.Abandoned, k.hasEnded)
	k.Inherited = slices.DeleteFunc(k.Inherited, k.isResolved)
	id := k.ID
	if !k.hasIdentity() || id.Domain != newest.Domain {
		return
	}
	isPending := k.Phase == phasePending
	switch {
	case isPending && newest.FindMember(id) == nil:
		k.abandonOutdatedIdentity(newest)
	case newest.IsFencedOrRetired(id):
		k.countEvent("fenced_while_running")
		k.environment.Logger.Error("this host was declared destroyed while it was running; it takes a new identity", "identity", id)
		k.exports.dropExports()
		k.Closed = nil
		k.setPhase(phaseEnded)
	case isPending:
		// All that a completed first admission guarantees is a row in the table.
		k.countEvent("admitted_by_epoch")
		k.setPhase(phaseAdmitted)
	}
}

// abandonOutdatedIdentity keeps a first admission from being retried under a
// later epoch, where it could complete after the identity looks retired.
func (k *identityKeeper) abandonOutdatedIdentity(newest *epoch.Epoch) {
	if newest.Number > k.ID.Epoch {
		k.abandonIdentity()
	}
}

// needsDescription reports whether the host's row in newest is absent or out of date.
func (k *identityKeeper) needsDescription(newest *epoch.Epoch) bool {
	member := newest.FindMember(k.ID)
	return member == nil || !member.HasSameDescription(describePeer(k.self, k.ID))
}

func describePeer(peer messaging.Peer, id hostid.ID) *epoch.Member {
	return &epoch.Member{ID: id, Name: peer.Name, Endpoint: peer.Endpoint, MachineID: peer.MachineID}
}

func (k *identityKeeper) isAbandoned(id hostid.ID) bool { return slices.Contains(k.Abandoned, id) }

func (k *identityKeeper) notifyObservers() {
	for _, observer := range k.observers {
		observer()
	}
}

func (k *identityKeeper) needsAdmission() bool {
	switch k.Phase {
	case phaseNone:
		// With an incomplete replica, a founder could mistake itself for a joiner.
		return (k.isSynchronized || k.mayJoinEarly) && (k.mayJoin == nil || k.mayJoin())
	case phaseAdmitted:
		return !k.isEligible()
	default:
		return !k.hasLeft()
	}
}

// findOwnDomain returns the newest epoch of the domain that the host belongs to
// or would join, or nil.
func (k *identityKeeper) findOwnDomain() *epoch.Epoch {
	if k.hasIdentity() {
		return k.replica.Epoch(k.ID.Domain)
	}
	return k.selectDomain()
}

// introduceSelf describes the host in an answer to a poll of polled, and logs that it answered.
func (k *identityKeeper) introduceSelf(polled *epoch.Epoch) introduction {
	result := introduction{ID: k.getAdmittedID(), Responder: epoch.Responder{IsLeaving: k.isLeaving || k.ReleasesVotes, IsDrained: k.isDrained() && !k.isLeaving}}
	result.Responder.NeedsInspection = k.needsInspection != nil && k.replica.HasUnreleasedClosure() && k.needsInspection()
	if !result.ID.IsZero() && result.ID.Domain != polled.Domain && !k.isLeaving {
		k.recordVoterOffer(polled)
	}
	isRefused := k.Phase == phasePending && polled.IsFull()
	if !k.hasIdentity() || k.ID.Domain != polled.Domain || isRefused {
		return result
	}
	result.ID, result.Responder.Unowned = k.ID, k.listUnowned(polled)
	if k.needsDescription(polled) {
		result.Responder.Description = describePeer(k.self, result.ID)
	}
	if k.AnsweredEpoch < polled.Number {
		k.AnsweredEpoch, k.AnsweredCount = polled.Number, k.getOwnChangeCount()
		k.unreported.recordFirstAnswer(k.ID, polled.Number)
		// A pending export can end through a later record that does not name this host.
		k.unreported.addRecords(k.exports.listPending())
		k.appendPromise(entryIdentity, k.identityRecord)
	}
	return result
}

// recordVoterOffer keeps the host from leaving until it knows whether the round has made it a voter.
func (k *identityKeeper) recordVoterOffer(polled *epoch.Epoch) {
	if k.OfferedEpochs == nil {
		k.OfferedEpochs = make(map[hostid.Domain]uint32)
	}
	if k.OfferedEpochs[polled.Domain] != polled.Number {
		k.OfferedEpochs[polled.Domain] = polled.Number
		k.appendPromise(entryIdentity, k.identityRecord)
	}
}

// mayBeVoter reports whether the host votes in newest, or has offered to vote in its successor.
func (k *identityKeeper) mayBeVoter(newest *epoch.Epoch) bool {
	return newest.Voters.Contains(k.self.Node) || k.OfferedEpochs[newest.Domain] == newest.Number
}

func (k *identityKeeper) markStale(reason string) {
	k.countEvent("stale_state_proved")
	k.StaleReason = reason
	k.saveIdentity()
	k.notifyObservers()
}
