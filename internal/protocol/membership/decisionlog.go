package membership

import (
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/ring"
)

// logDecision logs and counts what a round that this host coordinated has decided.
func (m *Membership) logDecision(polled, next *epoch.Epoch) {
	m.countEvent("epoch_decided")
	for _, previous := range polled.Members {
		state := stateRetired
		if member := next.FindMember(previous.ID); member != nil {
			state = member.State.String()
		}
		if state != previous.State.String() {
			m.countEvent("member_" + state)
			m.environment.Logger.Info("a member changed state", "name", previous.Name, "identity", previous.ID, "state", state, "epoch", next.Number)
		}
	}
	for _, id := range next.Refuted {
		m.countEvent("evidence_refuted")
		m.environment.Logger.Warn("a host that was declared destroyed has answered; the evidence is discarded", "identity", id)
	}
	for _, record := range next.Records {
		if record.Kind() == ring.Export {
			m.countEvent("export_decided")
		} else {
			m.countEvent("takeover_decided")
		}
	}
	if len(next.PreviousVoters) > 0 {
		m.countEvent("voters_changed")
	}
}
