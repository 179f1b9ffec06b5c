package membership

import "ringlet/internal/core/epoch"

// ProposeFormerMachines makes the next round of this voter record entries as departures.
func (m *Membership) ProposeFormerMachines(entries []epoch.FormerMachine) {
	m.machineIDs.archiver.earlierHolders = entries
	m.domains.getDomain(m.Self().Domain).scheduler.scheduleRound()
}
