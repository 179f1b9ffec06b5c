package node

import (
	"cmp"
	"errors"

	"ringlet/internal/protocol/verification"
)

// StaleReason is not empty once the host must give its identity up.
func (n *Node) StaleReason() string {
	return cmp.Or(n.Verifier.SupersededReason(), n.Membership.StaleReason())
}

// ConfirmState takes the operator's word that the disk is no old copy and no clone.
func (n *Node) ConfirmState() error {
	if n.State() == Stale {
		return errors.New(n.ExplainState())
	}
	n.Verifier.ConfirmByOperator()
	return nil
}

// CheckConfirmed refuses an operation that needs the host's peers before one has confirmed its state, or supplied the whole replica.
func (n *Node) CheckConfirmed() error {
	if explanation := n.Verifier.ExplainPhase(); explanation != "" {
		return errors.New(explanation)
	}
	return n.Replica.CheckWhole()
}

// mayBeClone reports whether a rebooted host should draw a new Node: an image of a
// daemon that never joined is common, and nothing refers to its Node yet.
func (n *Node) mayBeClone(progress verification.Progress) bool {
	return progress.Phase == verification.Pending && n.Replica.Genesis() == nil && !n.Founder.HasVoted()
}

// restrictUnconfirmed keeps a state that may be an old copy from voting and from writing records.
func (n *Node) restrictUnconfirmed() {
	isRestricted := n.Verifier.Progress().Phase != verification.Confirmed || n.Verifier.SupersededReason() != ""
	if !isRestricted && n.Membership.StaleReason() != "" {
		return
	}
	n.heldNetwork.SetHolding(isRestricted)
	n.Ownership.SetReadOnly(isRestricted)
}

// handlePhaseChange is handleVerificationChange after the start.
func (n *Node) handlePhaseChange() {
	if n.Verifier.Progress().Phase == verification.Confirmed && n.StaleReason() == "" {
		n.deferral.BeginIfNeeded(n.Membership.Self(), n.Verifier.DescribeConfirmation())
		n.ChangeCounts.MarkConfirmed()
	}
	n.handleVerificationChange()
}

func (n *Node) handleVerificationChange() {
	if n.Verifier.Progress().Phase == verification.Confirmed {
		n.Membership.ConfirmLostRanges()
		// From now on, a lost range may equally follow from another host's old disk.
		n.Membership.WatchAdoptedRanges(nil)
		n.Membership.RecordConfirmation()
	}
	n.recordServingBoot()
	n.restrictUnconfirmed()
	if n.StaleReason() == "" && n.config.SaveProgress != nil {
		n.config.SaveProgress(n.Verifier.Progress())
	}
	n.applyState()
}

// handleFounded runs when this host has decided the first state, which is therefore current.
func (n *Node) handleFounded() {
	n.endPartialReplica()
	n.Verifier.Confirm()
	n.Membership.MarkSynchronized()
}

// awaitOutput calls done once the disk holds no frame back, or with the disk's error.
func (n *Node) awaitOutput(done func(error)) { n.syncOutput(n.environment.Log.Barrier(), done) }

// syncOutput calls done once the entries up to sequence may be revealed to peers, or with the disk's error.
func (n *Node) syncOutput(sequence uint64, done func(error)) {
	syncLog := n.config.SyncOutput
	if syncLog == nil {
		syncLog = n.config.SyncLog
	}
	syncLog(sequence, done)
}
