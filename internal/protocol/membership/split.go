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

// splitDetector says whether a whole remote domain is unreachable. Only a few hosts
// dial other sites, so they tell the rest. It affects nothing but reports.
type splitDetector struct {
	domainScope
	poller *poller

	task                  *env.Task
	expiry, earliestProbe time.Duration
}

func (s *splitDetector) isUnreachable() bool { return s.environment.Now() < s.expiry }

func (s *splitDetector) probeSplit() {
	probed := s.getNewestEpoch()
	s.earliestProbe = s.environment.Now() + splitProbeInterval
	if s.hasMemberNeighbor(probed) {
		s.publishSplit(false)
		return
	}
	s.poller.startProbe(&probeRun{targets: listNodes(probed.Voters), timeout: 2 * probeTimeout,
		isSufficient: func(map[hostid.Node]bool) bool { return true },
		done:         func(answers probeAnswers) { s.publishSplit(len(answers) == 0) },
	})
	// The other hosts learn of the probe at once, so that they start none.
	s.network.Broadcast(messaging.Fleet, kindSplitReport, splitReport{s.id, s.isUnreachable()})
}

func (s *splitDetector) publishSplit(isUnreachable bool) {
	if isUnreachable != s.isUnreachable() {
		s.countEvent("split_reported")
		s.network.Broadcast(messaging.Fleet, kindSplitReport, splitReport{s.id, isUnreachable})
	}
}
