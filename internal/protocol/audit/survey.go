package audit

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/view"
)

const (
	// maxSurveyCount limits the surveys that a host runs at once.
	maxSurveyCount = 32
	// delayPerHost limits the rate of reports to 2,000 a second.
	delayPerHost  = 500 * time.Microsecond
	reportTimeout = 750 * time.Millisecond
	// maxUnansweredCount is how many consecutive attempts without a new report end a survey.
	maxUnansweredCount = 3
)

// targetSet holds the hosts whose reports a survey waits for.
type targetSet map[hostid.Node]api.Host

func (t targetSet) listHosts() []api.Host {
	return sortHosts(slices.AppendSeq([]api.Host{}, maps.Values(t)))
}

func sortHosts(hosts []api.Host) []api.Host {
	slices.SortFunc(hosts, view.CompareHosts)
	return hosts
}

// survey sends one request to a set of hosts, with retries. It retains no report.
type survey struct {
	request         surveyRequest
	pending         targetSet
	hasAnswered     map[hostid.Node]bool
	unansweredCount int
	timeout         *env.Task
	receive         func(from hostid.Node, answer *report)
	done            func(unreached targetSet)
}

func (a *Auditor) admitOperation() error {
	switch {
	case a.state.Genesis() == nil || a.state.Ring().CountOwned(hostid.ID{}) > 0:
		return errNoCluster
	case len(a.surveys) >= maxSurveyCount:
		return api.NewError(api.NotReady, "the host already runs %d fleet-wide queries; retry shortly", maxSurveyCount)
	}
	return nil
}

// listTargets returns the local host and every host that may be allocating:
// the unfenced members, and the owners whose admission no epoch records yet.
func (a *Auditor) listTargets() targetSet {
	targets := targetSet{}
	for _, newest := range a.state.Epochs() {
		for _, member := range newest.Members {
			if member.State != epoch.Fenced {
				targets[member.ID.Node] = view.DescribeHost(a.state, member.ID)
			}
		}
	}
	for _, owner := range a.state.Ring().ListOwners() {
		newest := a.state.Epoch(owner.Domain)
		if !owner.IsPool() && (newest == nil || newest.FindMember(owner) == nil && !newest.IsRetired(owner)) {
			targets[owner.Node] = view.DescribeHost(a.state, owner)
		}
	}
	self := a.describeSelf()
	targets[self.Node] = self.Host
	return targets
}

// surveyFleet broadcasts request, so that hosts outside targets report too.
func (a *Auditor) surveyFleet(request surveyRequest, targets targetSet, receive func(hostid.Node, *report), done func(targetSet)) *survey {
	s := a.startSurvey(request, targets, receive, done)
	a.network.Broadcast(messaging.Fleet, kindSurvey, &s.request)
	return s
}

// startSurvey registers a survey, whose first request the caller sends. It calls
// receive once per answering host, and then done.
func (a *Auditor) startSurvey(request surveyRequest, targets targetSet, receive func(hostid.Node, *report), done func(targetSet)) *survey {
	request.ID = a.environment.Random.Uint64()
	s := &survey{request: request, pending: maps.Clone(targets), hasAnswered: map[hostid.Node]bool{}, receive: receive, done: done}
	s.timeout = env.NewTask(a.environment, func() {
		if s.unansweredCount >= maxUnansweredCount {
			a.finishSurvey(s)
			return
		}
		s.beginAttempt()
		a.network.Multicast(messaging.Fleet, slices.Sorted(maps.Keys(s.pending)), kindSurvey, &s.request)
	})
	a.surveys[request.ID] = s
	s.beginAttempt()
	return s
}

func (s *survey) beginAttempt() {
	s.unansweredCount++
	s.request.MaxDelay = min(time.Duration(len(s.pending))*delayPerHost, maxReportDelay)
	s.timeout.Reschedule(s.request.MaxDelay + reportTimeout)
}

func (a *Auditor) handleReport(from hostid.Node, answer *report) error {
	s := a.surveys[answer.SurveyID]
	if s == nil || s.hasAnswered[from] {
		return nil
	}
	if err := answer.decodeFields(&s.request, a.state.Plan().Size()); err != nil {
		return err
	}
	s.hasAnswered[from], s.unansweredCount = true, 0
	delete(s.pending, from)
	s.receive(from, answer)
	if len(s.pending) == 0 {
		a.finishSurvey(s)
	}
	return nil
}

func (a *Auditor) finishSurvey(s *survey) {
	s.timeout.Cancel()
	delete(a.surveys, s.request.ID)
	s.done(s.pending)
}
