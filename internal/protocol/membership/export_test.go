package membership

// RequestRound asks the voters of the host's domain for a round.
func (m *Membership) RequestRound() { m.domains.getDomain(m.Self().Domain).notices.requestRound() }
