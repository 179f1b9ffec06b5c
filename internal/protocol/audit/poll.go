package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/query"
	"ringlet/internal/protocol/view"
)

const (
	// maxPollCount limits the polls that a host runs at once.
	maxPollCount = 32
	// reportTimeout is the time without a new report after which the other hosts count as unreached.
	reportTimeout = 3 * time.Second
)

// hostSet describes a set of hosts.
type hostSet map[hostid.Node]api.Host

func (h hostSet) hasNode(node hostid.Node) bool {
	_, isListed := h[node]
	return isListed
}

func (h hostSet) listHosts() []api.Host {
	hosts := slices.AppendSeq([]api.Host{}, maps.Values(h))
	slices.SortFunc(hosts, view.CompareHosts)
	return hosts
}

// poll is a query for reports.
type poll struct {
	request pollRequest
	targets hostSet
	// isBroadcast makes the hosts outside targets report too.
	isBroadcast bool
	// needsCompleteScan rejects a report whose scan failed, so that its host scans again.
	needsCompleteScan bool
	// survey is set if the request needs a scan, and is complete when done runs.
	survey *Survey
	// receive gets every report, also a rejected one.
	receive      func(from hostid.Node, answer *report)
	isSufficient func(answered paxos.NodeSet) bool
	// done gets the hosts without an accepted report, except those that survey lists as unreached.
	done func(unanswered hostSet)
}

func (a *Auditor) startPoll(p poll) {
	timeout := reportTimeout
	if p.request.Probe != nil {
		timeout = probeTimeout
	}
	var probe *query.Probe[report]
	if p.survey != nil {
		timeout, probe = ScanTimeout, &query.Probe[report]{
			Timeout: reportTimeout, HandleAnswer: p.survey.recordAnswer,
			BuildRequest: func(id uint64, spread time.Duration) any { return &pollRequest{ID: id, MaxDelay: spread} },
		}
	}
	a.queries.Start(query.Query[report]{
		Targets: slices.Sorted(maps.Keys(p.targets)), IsBroadcast: p.isBroadcast,
		Timeout: timeout, Probe: probe, SpreadsAnswers: true, AwaitsPresent: true, IsSufficient: p.isSufficient,
		BuildRequest: func(id uint64, spread time.Duration) any {
			p.request.ID, p.request.MaxDelay = id, spread
			return &p.request
		},
		HandleAnswer: func(from hostid.Node, answer *report) (bool, error) {
			if err := answer.decodeFields(&p.request, a.state.Plan().Size()); err != nil {
				return false, err
			}
			p.receive(from, answer)
			return !p.needsCompleteScan || answer.getKernelReport().ScanError == "", nil
		},
		Done: func(result query.Result) {
			unanswered := hostSet{}
			for _, node := range result.Unanswered {
				if unanswered[node] = p.targets[node]; p.survey != nil {
					unanswered[node] = cmp.Or(p.survey.answers[node].Host, p.targets[node])
				}
			}
			for node := range result.Silent {
				p.survey.markUnreached(node, unanswered[node])
				delete(unanswered, node)
			}
			p.done(unanswered)
		},
	})
}

func (a *Auditor) handleReport(from hostid.Node, answer *report) error {
	return a.queries.HandleAnswer(answer.PollID, from, answer)
}

// CheckReady returns the reason why the host cannot ask its fleet now, or nil.
func (a *Auditor) CheckReady() error {
	switch {
	case a.state.Genesis() == nil:
		return errNoCluster
	case a.state.IsPartial():
		return api.NewError(api.NotReady, "%v", a.state.CheckWhole())
	case a.queries.CountRunning() >= maxPollCount:
		return api.NewError(api.NotReady, "the host already runs %d fleet-wide queries; retry shortly", maxPollCount)
	}
	return nil
}

// checkRingComplete is CheckReady for a question that needs the owner of every address.
func (a *Auditor) checkRingComplete() error {
	if !a.state.IsPartial() && a.state.Ring().CountOwned(hostid.ID{}) > 0 {
		return errNoCluster
	}
	return a.CheckReady()
}
