package refill

import (
	"cmp"
	"math"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

// maxCounterpartCount limits the links that a matchmaker dials to other domains,
// unless that leaves a domain without any.
const maxCounterpartCount = 16

// election is one host's view of who the matchmakers are. They have no authority,
// so hosts whose member tables differ may disagree.
type election struct {
	epochs []*epoch.Epoch
	domain hostid.Domain
	// hostCounts holds the number of active hosts of each domain.
	hostCounts map[hostid.Domain]int
	// matchmakers are those of domain, in the order in which this host tries them.
	matchmakers []hostid.Node
	isElected   bool
	// counterparts are the matchmakers of other domains that an elected host links to.
	counterparts []hostid.Node
}

func holdElection(host *transfer.Host, self hostid.Node) election {
	e := election{epochs: slices.Clone(host.State.Epochs()), domain: host.Member.Self().Domain}
	e.hostCounts = make(map[hostid.Domain]int, len(e.epochs))
	for _, newest := range e.epochs {
		e.hostCounts[newest.Domain] = len(host.ListActiveNodes(newest.Domain))
	}
	e.matchmakers = rankNodes(selectMatchmakers(host.ListActiveNodes(e.domain)), self)
	if e.isElected = slices.Contains(e.matchmakers, self); !e.isElected {
		return e
	}
	// A matchmaker reports to itself, which needs no link and survives any cut.
	e.matchmakers = slices.Insert(slices.DeleteFunc(e.matchmakers, func(node hostid.Node) bool { return node == self }), 0, self)
	countPerDomain := min(max(maxCounterpartCount/len(e.epochs), 1), linkCount)
	for _, newest := range e.epochs {
		if newest.Domain != e.domain {
			ranked := rankNodes(selectMatchmakers(host.ListActiveNodes(newest.Domain)), self)
			e.counterparts = append(e.counterparts, ranked[:min(len(ranked), countPerDomain)]...)
		}
	}
	return e
}

// SelectRelay returns a third host that probably has a link to target, or 0. That is a matchmaker
// to which target reports, or any host of a site so small that it has no such matchmaker.
func SelectRelay(host *transfer.Host, target hostid.Node) hostid.Node {
	for _, newest := range host.State.Epochs() {
		if len(newest.ListNodeMembers(target)) == 0 {
			continue
		}
		nodes := host.ListActiveNodes(newest.Domain)
		// Both calls sort in place, so the matchmakers come first in nodes.
		rankNodes(selectMatchmakers(nodes), target)
		for _, node := range nodes {
			if node != target && node != host.Member.Self().Node {
				return node
			}
		}
	}
	return 0
}

// selectMatchmakers returns the square root of the number of nodes. A join or a
// departure replaces at most one of them.
func selectMatchmakers(nodes []hostid.Node) []hostid.Node {
	return rankNodes(nodes, 0)[:int(math.Ceil(math.Sqrt(float64(len(nodes)))))]
}

// rankNodes sorts nodes in place, in the rendezvous order of key.
func rankNodes(nodes []hostid.Node, key hostid.Node) []hostid.Node {
	computeRank := func(node hostid.Node) uint64 {
		const multiplier = 0x9e3779b97f4a7c15
		mixed := (uint64(node) + uint64(key)*multiplier) * multiplier
		return (mixed ^ mixed>>32) * multiplier
	}
	slices.SortFunc(nodes, func(first, second hostid.Node) int { return cmp.Compare(computeRank(first), computeRank(second)) })
	return nodes
}
