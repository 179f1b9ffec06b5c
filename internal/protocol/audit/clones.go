package audit

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/query"
)

// processSet holds the incarnations that reports have shown for each node.
type processSet map[hostid.Node][]uint64

func (p processSet) addProcess(node hostid.Node, incarnation uint64) {
	if incarnation != 0 && !slices.Contains(p[node], incarnation) {
		p[node] = append(p[node], incarnation)
	}
}

func (p processSet) addReport(from hostid.Node, answer *report) {
	p.addProcess(from, answer.Fleet.Incarnation)
	for _, peer := range answer.Fleet.Neighbors {
		p.addProcess(peer.Node, peer.Incarnation)
	}
}

// findClones asks each node again that has several processes in known, and calls done once. All of
// known started before this question, so two that answer it run at the same time, unlike after a restart.
func (a *Auditor) findClones(known processSet, done func(cloned hostSet)) {
	maps.DeleteFunc(known, func(_ hostid.Node, incarnations []uint64) bool { return len(incarnations) < 2 })
	cloned, answered := hostSet{}, processSet{}
	a.queries.Start(query.Query[report]{
		Targets: slices.Sorted(maps.Keys(known)), Timeout: reportTimeout,
		BuildRequest: func(id uint64, _ time.Duration) any { return &pollRequest{ID: id, NeedsFleetView: true} },
		HandleAnswer: func(from hostid.Node, answer *report) (bool, error) {
			if slices.Contains(known[from], answer.Fleet.Incarnation) {
				answered.addProcess(from, answer.Fleet.Incarnation)
			}
			if len(answered[from]) > 1 {
				cloned[from] = answer.describeHost()
			}
			return cloned.hasNode(from), nil
		},
		Done: func(query.Result) { done(cloned) },
	})
}
