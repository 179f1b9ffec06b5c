package membership

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	// splitPollInterval is how often one side of a split polls a remote domain.
	splitPollInterval = 15 * time.Second
	splitPollJitter   = time.Second
	splitRetention    = 3 * splitPollInterval
)

// splitDetector says whether a whole remote domain is unreachable. Only a few hosts
// dial other sites, so they tell the rest. It affects nothing but reports.
type splitDetector struct {
	domainScope
	poller  *poller
	storage *storageWatch

	task                 *env.Task
	expiry, earliestPoll time.Duration
}

func (s *splitDetector) isUnreachable() bool { return s.environment.Now() < s.expiry }

func (s *splitDetector) pollVoters() {
	polled := s.getNewestEpoch()
	s.earliestPoll = s.environment.Now() + splitPollInterval
	if s.hasMemberNeighbor(polled) {
		s.publishSplit(false)
		return
	}
	s.poller.startPoll(&LivenessPoll{Targets: listNodes(polled.Voters), Timeout: 2 * livenessTimeout,
		IsSufficient: func(map[hostid.Node]bool) bool { return true },
		Done:         func(answers LivenessAnswers) { s.publishSplit(len(answers) == 0) },
	})
	// The other hosts learn of the poll at once, so that they start none.
	s.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, splitReport{s.id, s.isUnreachable()})
}

func (s *splitDetector) publishSplit(isUnreachable bool) {
	if isUnreachable != s.isUnreachable() && !s.storage.hasFailed {
		s.countEvent("split_reported")
		s.network.Broadcast(messaging.Fleet, messaging.KindSplitReport, splitReport{s.id, isUnreachable})
	}
}
