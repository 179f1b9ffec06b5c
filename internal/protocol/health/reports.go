package health

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

// Every host shows a split in its status, so reports are flooded. One host of each domain
// collects those about other sites, so that the rate of floods does not grow with the number of sites.

const (
	// A collector's floods are at least reportInterval apart. A report that changes nothing waits for up to refreshDelay.
	reportInterval = time.Second
	refreshDelay   = 8 * time.Second
	// maxReportCount limits the reports that a collector holds.
	maxReportCount = 2 * replica.MaxDomainCount
)

// splitReport says whether any voter of a remote domain answers.
type splitReport struct {
	Domain        hostid.Domain `cbor:"1,keyasint"`
	IsUnreachable bool          `cbor:"2,keyasint,omitempty"`
	// Silent lists, sorted, the active members of epoch PolledEpoch that have missed a poll without a quorum.
	Silent      []hostid.Node `cbor:"3,keyasint,omitempty"`
	PolledEpoch uint32        `cbor:"4,keyasint,omitempty"`
	// NeedsFlood asks the receiver to collect the report. Others holds the further reports of its flood.
	NeedsFlood bool          `cbor:"5,keyasint,omitempty"`
	Others     []splitReport `cbor:"6,keyasint,omitempty"`
}

// reportBatcher holds the reports that this host floods next.
type reportBatcher struct {
	*Monitor
	task          *env.Task
	unsent        []splitReport
	earliestFlood time.Duration
}

// publishReport gives report to the first unsuspected voter of this host's site, or to the next one if no flood
// has followed its last report. The host floods it itself if it concerns that site, or if there is no such voter.
func (s *splitDetector) publishReport(report splitReport) {
	if s.storage.hasFailed {
		return
	}
	var collectors []hostid.ID
	id, _ := s.host.GetLatestID()
	own := s.replica.Epoch(id.Domain)
	if own != nil && own.Site != s.replica.Epoch(s.domain).Site && s.replica.Supports(replica.FeatureUnicastRounds) {
		collectors = slices.DeleteFunc(slices.Clone(own.Voters), func(voter hostid.ID) bool {
			return voter.Domain != own.Domain || s.IsSuspected(voter.Node)
		})
	}
	if len(collectors) == 0 {
		s.reports.addReport(report)
		return
	}
	report.NeedsFlood = true
	s.network.Send(collectors[s.unconfirmedCount%len(collectors)].Node, messaging.KindSplitReport, report)
	s.unconfirmedCount++
}

func (m *Monitor) handleSplitReport(_ hostid.Node, message *splitReport) error {
	others, needsFlood := message.Others, message.NeedsFlood
	message.Others, message.NeedsFlood = nil, false
	switch {
	case !m.host.IsRunning():
	case needsFlood:
		m.reports.addReport(*message)
	default:
		for _, report := range append(others, *message) {
			m.applyReport(report)
		}
	}
	return nil
}

func (b *reportBatcher) addReport(report splitReport) {
	b.unsent = slices.DeleteFunc(b.unsent, func(earlier splitReport) bool {
		return earlier.Domain == report.Domain && (earlier.PolledEpoch == 0) == (report.PolledEpoch == 0)
	})
	if b.replica.Epoch(report.Domain) == nil || len(b.unsent) == maxReportCount {
		return
	}
	b.unsent = append(b.unsent, report)
	known, now := b.getSplitDetector(report.Domain), b.environment.Now()
	isRefresh := report.IsUnreachable == b.IsDomainUnreachable(report.Domain)
	if report.PolledEpoch != 0 {
		isRefresh = now+refreshDelay < known.failedPollExpiry && slices.Equal(report.Silent, known.failedPoll.Silent) &&
			report.PolledEpoch == known.failedPoll.PolledEpoch
	}
	if isRefresh {
		b.task.ScheduleWithin(refreshDelay)
	} else {
		b.task.ScheduleWithin(max(0, b.earliestFlood-now))
	}
}

func (b *reportBatcher) floodReports() {
	batchSize := 1
	if b.replica.Supports(replica.FeatureUnicastRounds) {
		batchSize = maxReportCount
	}
	for batch := range slices.Chunk(b.unsent, batchSize) {
		message := batch[0]
		message.Others = batch[1:]
		b.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, message)
	}
	b.unsent, b.earliestFlood = nil, b.environment.Now()+reportInterval
}
