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
	// maxPollCount limits the polls that a host runs at once.
	maxPollCount = 32
	// delayPerHost limits the rate of reports to 2,000 a second.
	delayPerHost  = 500 * time.Microsecond
	reportTimeout = 750 * time.Millisecond
	// maxUnansweredCount is how many consecutive attempts without a new report end a poll.
	maxUnansweredCount = 3
)

// targetSet holds the hosts whose reports a poll waits for.
type targetSet map[hostid.Node]api.Host

func (t targetSet) listHosts() []api.Host {
	return sortHosts(slices.AppendSeq([]api.Host{}, maps.Values(t)))
}

func sortHosts(hosts []api.Host) []api.Host {
	slices.SortFunc(hosts, view.CompareHosts)
	return hosts
}

// poll sends one request to a set of hosts, with retries. It retains no report.
type poll struct {
	request         pollRequest
	pending         targetSet
	hasAnswered     map[hostid.Node]bool
	unansweredCount int
	timeout         *env.Task
	receive         func(from hostid.Node, answer *report)
	done            func(unreached targetSet)
}

func (a *Auditor) admitOperation() error {
	if a.state.Genesis() == nil || a.state.Ring().CountOwned(hostid.ID{}) > 0 {
		return errNoCluster
	}
	return a.checkPollCount()
}

func (a *Auditor) checkPollCount() error {
	if len(a.polls) >= maxPollCount {
		return api.NewError(api.NotReady, "the host already runs %d fleet-wide queries; retry shortly", maxPollCount)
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

// pollFleet broadcasts request, so that hosts outside targets report too.
func (a *Auditor) pollFleet(request pollRequest, targets targetSet, receive func(hostid.Node, *report), done func(targetSet)) *poll {
	p := a.startPoll(request, targets, receive, done)
	a.network.Broadcast(messaging.Fleet, messaging.KindAuditPoll, &p.request)
	return p
}

// startPoll registers a poll, whose first request the caller sends. It calls
// receive once per answering host, and then done.
func (a *Auditor) startPoll(request pollRequest, targets targetSet, receive func(hostid.Node, *report), done func(targetSet)) *poll {
	request.ID = a.environment.Random.Uint64()
	p := &poll{request: request, pending: maps.Clone(targets), hasAnswered: map[hostid.Node]bool{}, receive: receive, done: done}
	p.timeout = env.NewTask(a.environment, func() {
		if p.unansweredCount >= maxUnansweredCount {
			a.finishPoll(p)
			return
		}
		p.beginAttempt()
		a.network.Multicast(messaging.Fleet, slices.Sorted(maps.Keys(p.pending)), messaging.KindAuditPoll, &p.request)
	})
	a.polls[request.ID] = p
	p.beginAttempt()
	return p
}

func (p *poll) beginAttempt() {
	p.unansweredCount++
	p.request.MaxDelay = min(time.Duration(len(p.pending))*delayPerHost, maxReportDelay)
	p.timeout.Reschedule(p.request.MaxDelay + reportTimeout)
}

func (a *Auditor) handleReport(from hostid.Node, answer *report) error {
	p := a.polls[answer.PollID]
	if p == nil || p.hasAnswered[from] {
		return nil
	}
	if err := answer.decodeFields(&p.request, a.state.Plan().Size()); err != nil {
		return err
	}
	p.hasAnswered[from], p.unansweredCount = true, 0
	delete(p.pending, from)
	p.receive(from, answer)
	if len(p.pending) == 0 {
		a.finishPoll(p)
	}
	return nil
}

func (a *Auditor) finishPoll(p *poll) {
	p.timeout.Cancel()
	delete(a.polls, p.request.ID)
	p.done(p.pending)
}
