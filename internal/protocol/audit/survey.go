package audit

import (
	"maps"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/view"
)

// Survey tells the reachable hosts from the unreached ones. Every daemon answers it
// at once, so a host whose scan is slow still counts as reachable.
type Survey struct {
	answers   map[hostid.Node]SurveyAnswer
	unreached hostSet
}

// SurveyAnswer is what a reachable host says about itself.
type SurveyAnswer struct {
	api.Host
	HasImported bool
	MaxVersion  replica.Version
	Refusals    []Refusal
}

func newSurvey() *Survey { return &Survey{map[hostid.Node]SurveyAnswer{}, hostSet{}} }

// SurveyFleet asks every host to answer, and calls done once. CheckReady must have succeeded.
func (a *Auditor) SurveyFleet(done func(*Survey)) {
	survey := newSurvey()
	a.startFleetPoll(poll{
		receive: survey.recordAnswer,
		done: func(unreached hostSet) {
			survey.unreached = unreached
			done(survey)
		},
	})
}

// ListUnreached returns the hosts that may be allocating and have not answered.
func (s *Survey) ListUnreached() []api.Host { return s.unreached.listHosts() }

// ListReachable returns the hosts that have answered.
func (s *Survey) ListReachable() []api.Host { return s.collectReachable().listHosts() }

// SelectHosts returns the hosts whose answers satisfy isSelected.
func (s *Survey) SelectHosts(isSelected func(SurveyAnswer) bool) []api.Host {
	selected := s.collectReachable()
	maps.DeleteFunc(selected, func(node hostid.Node, _ api.Host) bool { return !isSelected(s.answers[node]) })
	return selected.listHosts()
}

// ListAnswers returns the answers, sorted by host.
func (s *Survey) ListAnswers() []SurveyAnswer {
	return slices.SortedFunc(maps.Values(s.answers), func(left, right SurveyAnswer) int { return view.CompareHosts(left.Host, right.Host) })
}

// CollectNodes returns the nodes that have answered.
func (s *Survey) CollectNodes() paxos.NodeSet {
	nodes := make(paxos.NodeSet, len(s.answers))
	for node := range s.answers {
		nodes[node] = true
	}
	return nodes
}

func (s *Survey) recordAnswer(from hostid.Node, answer *report) {
	s.answers[from] = SurveyAnswer{answer.describeHost(), answer.HasImported, answer.MaxVersion, answer.Refusals}
}

func (s *Survey) markUnreached(node hostid.Node, host api.Host) {
	delete(s.answers, node)
	s.unreached[node] = host
}

func (s *Survey) collectReachable() hostSet {
	hosts := make(hostSet, len(s.answers))
	for node, answer := range s.answers {
		hosts[node] = answer.Host
	}
	return hosts
}
