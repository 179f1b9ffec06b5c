package audit

import (
	"maps"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/view"
)

func (c *check) listEpochsWithoutQuorum() []*epoch.Epoch {
	reachable := c.survey.CollectNodes()
	return slices.DeleteFunc(slices.Clone(c.state.Epochs()), func(newest *epoch.Epoch) bool {
		return newest.IsPollQuorum(reachable) || !c.state.NeedsQuorum(newest)
	})
}

func (c *check) listSitesWithoutQuorum() []string {
	sites := []string{}
	for _, newest := range c.listEpochsWithoutQuorum() {
		sites = append(sites, newest.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// listUnaskedVoters returns the voters of the domains without a quorum that the survey omits.
func (c *check) listUnaskedVoters() hostSet {
	voters := hostSet{}
	for _, newest := range c.listEpochsWithoutQuorum() {
		for _, id := range slices.Concat(newest.Voters, newest.PreviousVoters) {
			if _, hasAnswered := c.survey.answers[id.Node]; !hasAnswered && !c.survey.unreached.hasNode(id.Node) {
				voters[id.Node] = view.DescribeHost(c.state, id)
			}
		}
	}
	return voters
}

// surveyNewVoters adds the voters that have joined since the first pass to the survey, so that only a voter
// that was asked counts as silent. It polls up to attemptCount times, and calls done once.
func (c *check) surveyNewVoters(attemptCount int, done func()) {
	targets := c.listUnaskedVoters()
	if len(targets) == 0 || attemptCount == 0 {
		done()
		return
	}
	c.startPoll(poll{
		targets: targets, receive: c.survey.recordAnswer,
		// The voters could change again during the timeout for one that has left.
		isSufficient: func(paxos.NodeSet) bool { return len(c.listUnaskedVoters()) == 0 },
		done: func(unanswered hostSet) {
			maps.Copy(c.survey.unreached, unanswered)
			c.surveyNewVoters(attemptCount-1, done)
		},
	})
}
