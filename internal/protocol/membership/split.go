package membership

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	// splitProbeInterval is how often one side of a split probes a remote domain.
	splitProbeInterval = 15 * time.Second
	splitProbeJitter   = time.Second
	splitRetention     = 3 * splitProbeInterval
)

// splitState says whether a whole remote domain is unreachable. Only a few hosts
// dial other sites, so they tell the rest. It affects nothing but reports.
type splitState struct {
	task                  *env.Task
	expiry, earliestProbe time.Duration
}

func (d *domain) isUnreachable() bool { return d.environment.Now() < d.split.expiry }

// scheduleSplitProbe probes the remote domain of node if a dial to it contradicts
// what is known about that domain, or if that knowledge is getting old.
func (m *Membership) scheduleSplitProbe(node hostid.Node, isConnected bool) {
	for _, newest := range m.replica.Epochs() {
		if newest.Site == m.self.Site || findActiveMember(newest, node) == nil || !m.replica.HasMember(m.self.Node) {
			continue
		}
		if d := m.getDomain(newest.Domain); isConnected && d.isUnreachable() || !isConnected && m.environment.Now() >= d.split.earliestProbe {
			d.split.task.ScheduleWithin(m.drawDelay(splitProbeJitter))
		}
	}
}

func (d *domain) probeSplit() {
	probed := d.getNewestEpoch()
	d.split.earliestProbe = d.environment.Now() + splitProbeInterval
	if d.hasMemberNeighbor(probed) {
		d.publishSplit(false)
		return
	}
	d.startProbe(&probeRun{targets: listNodes(probed.Voters), timeout: 2 * probeTimeout,
		isSufficient: func(map[hostid.Node]bool) bool { return true },
		done:         func(answers probeAnswers) { d.publishSplit(len(answers) == 0) },
	})
	// The other hosts learn of the probe at once, so that they start none.
	d.network.Broadcast(messaging.Fleet, kindSplitReport, splitReport{d.id, d.isUnreachable()})
}

func (d *domain) publishSplit(isUnreachable bool) {
	if isUnreachable != d.isUnreachable() {
		d.countEvent("split_reported")
		d.network.Broadcast(messaging.Fleet, kindSplitReport, splitReport{d.id, isUnreachable})
	}
}

func (m *Membership) handleSplitReport(_ hostid.Node, message *splitReport) error {
	if newest := m.replica.Epoch(message.Domain); newest == nil || newest.Site == m.self.Site {
		return nil
	}
	state, now := &m.getDomain(message.Domain).split, m.environment.Now()
	state.task.Cancel()
	state.expiry, state.earliestProbe = 0, now+splitProbeInterval
	if message.IsUnreachable {
		state.expiry = now + splitRetention
	}
	return nil
}
