package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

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

// getKey is equal for two reports if the later replaces the earlier.
func (r splitReport) getKey() uint64 { return uint64(r.Domain)<<1 | uint64(min(r.PolledEpoch, 1)) }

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
		s.addReport(report)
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
		m.addReport(*message)
	default:
		for _, report := range append(others, *message) {
			m.applyReport(report)
		}
	}
	return nil
}

func (m *Monitor) addReport(report splitReport) {
	if m.replica.Epoch(report.Domain) == nil {
		return
	}
	known, delay := m.getSplitDetector(report.Domain), time.Duration(0)
	isRefresh := report.IsUnreachable == m.IsDomainUnreachable(report.Domain)
	if report.PolledEpoch != 0 {
		isRefresh = m.environment.Now()+refreshDelay < known.failedPollExpiry &&
			slices.Equal(report.Silent, known.failedPoll.Silent) && report.PolledEpoch == known.failedPoll.PolledEpoch
	}
	if isRefresh {
		delay = refreshDelay
	}
	m.reports.Publish(report.getKey(), report, delay)
}

func (m *Monitor) floodReports(reports map[uint64]splitReport) {
	compareKeys := func(first, second splitReport) int { return cmp.Compare(first.getKey(), second.getKey()) }
	batchSize := 1
	if m.replica.Supports(replica.FeatureUnicastRounds) {
		batchSize = len(reports)
	}
	for batch := range slices.Chunk(slices.SortedFunc(maps.Values(reports), compareKeys), batchSize) {
		message := batch[0]
		message.Others = batch[1:]
		m.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, message)
	}
}
