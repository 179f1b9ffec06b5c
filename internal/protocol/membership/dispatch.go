package membership

import (
	"cmp"
	"errors"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

func (m *Membership) registerHandlers() {
	registerHandler(m, messaging.KindWriteRequest, m.handleWriteRequest)
	registerHandler(m, messaging.KindWriteAcknowledgement, m.handleWriteAcknowledgement)
	registerHandler(m, messaging.KindPoll, func(from hostid.Node, message *poll) error {
		return m.dispatchToDomain(message.Header, func(d *domain) error {
			if message.IsDirect {
				defer m.delegator.answerPoll(from, message)
			}
			return d.responder.handlePoll(from, message)
		})
	})
	registerHandler(m, messaging.KindAnswer, m.handleAnswer)
	registerHandler(m, messaging.KindMemberAnswer, m.handleAnswer)
	registerHandler(m, messaging.KindAnswerBatch, func(from hostid.Node, batch *answerBatch) error {
		return m.handleAnswerBatch(from, batch, false)
	})
	registerHandler(m, messaging.KindRingAnswerBatch, func(from hostid.Node, batch *answerBatch) error {
		return m.handleAnswerBatch(from, batch, true)
	})
	registerHandler(m, messaging.KindProposal, func(from hostid.Node, message *proposal) error {
		return m.dispatchToDomain(message.Header, func(d *domain) error {
			return errors.Join(d.voter.handleProposal(from, message), m.delegator.handleProposal(from, message))
		})
	})
	registerHandler(m, messaging.KindAcceptance, func(from hostid.Node, message *acceptance) error {
		return m.dispatchToDomain(message.Header, func(d *domain) error {
			return d.coordinator.handleAcceptance(cmp.Or(message.ProxiedVoter, from), message)
		})
	})
	registerHandler(m, messaging.KindHeartbeat, func(from hostid.Node, message *heartbeat) error {
		return m.dispatchToDomain(message.Header, func(d *domain) error { return d.scheduler.handleHeartbeat(from, message) })
	})
	registerHandler(m, messaging.KindNotice, func(from hostid.Node, message *notice) error {
		return m.dispatchToDomain(message.Header, func(d *domain) error {
			if d.notices.isVoter() && m.identity.inheritEvidence(message.Abandoned) {
				m.domains.restartNotices()
			}
			return d.notices.handleNotice(from, message)
		})
	})
	registerHandler(m, messaging.KindDelegation, m.delegator.handleDelegation)
	registerHandler(m, messaging.KindDelegationAcknowledgement, m.delegator.handleAcknowledgement)
	registerHandler(m, messaging.KindRelease, m.releases.handleRelease)
	registerHandler(m, messaging.KindDomainRequest, m.founder.handleDomainRequest)
}

// dispatchToDomain drops a message that is not for the newest epoch of its domain, or whose domain is closed or frozen.
func (m *Membership) dispatchToDomain(message header, handle func(*domain) error) error {
	if d := m.domains.findCurrentDomain(message); d != nil {
		return handle(d)
	}
	return nil
}

// handleAnswer merges the records of an answer into the checkpoint before the round counts it.
func (m *Membership) handleAnswer(from hostid.Node, message *answer) error {
	return m.dispatchToDomain(message.Header, func(d *domain) error {
		// The records may prove this host's state stale.
		if err := m.replica.MergeRecords(message.Records, replica.Message); err != nil || !m.isRunning() {
			return err
		}
		return d.coordinator.handleAnswer(cmp.Or(message.ProxiedVoter, from), message)
	})
}

func (m *Membership) handleWriteRequest(from hostid.Node, request *writeRequest) error {
	newest := m.replica.Epoch(request.Header.Domain)
	if newest != nil && newest.Number > request.Header.Epoch && (request.NeedsRelay || newest.IsRecentVoter(m.self.Node)) {
		m.countEvent("write_outdated")
		m.network.Send(from, messaging.KindWriteAcknowledgement, writeAcknowledgement{Header: createHeader(newest), Voter: m.self.Node, Sender: request.Sender.Node})
		m.domains.getDomain(newest.Domain).scheduler.recordReadmission(request.Sender, true)
	}
	d := m.domains.findCurrentDomain(request.Header)
	if d == nil {
		return nil
	}
	if d.hook.isPrimary && slices.ContainsFunc(request.Writes, func(write quorumWrite) bool { return write.Admission != nil }) {
		defer d.hook.scheduleFenceHook()
	}
	d.scheduler.recordReadmission(request.Sender, false)
	d.voter.storeWrites(from, request)
	return nil
}

func (m *Membership) handleWriteAcknowledgement(from hostid.Node, message *writeAcknowledgement) error {
	for _, next := range append([]writeAcknowledgement{*message}, message.Others...) {
		m.relay.recordAcknowledgement(&next)
		switch newest := m.replica.Epoch(next.Header.Domain); {
		case !m.isRunning() || m.domains.findCurrentDomain(next.Header) == nil:
		case next.Sender != m.self.Node:
			next.Others = nil
			m.relay.relayAcknowledgement(next, newest)
		case next.Header.Domain == m.identity.ID.Domain:
			m.admission.recordAdmissionAcknowledgement(&next, newest)
			m.exports.recordExportAcknowledgement(from, &next, newest)
		}
	}
	return nil
}
