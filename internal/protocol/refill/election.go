package refill

import (
	"cmp"
	"math"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// maxRootCount limits the matchmakers of one domain that link to each other. The others are leaves.
	maxRootCount = 32
	// hostsPerMatchmaker sets the number of matchmakers in a domain with leaves.
	hostsPerMatchmaker = 32
	// maxMeshedDomainCount is the number of domains up to which the roots of all link to each other.
	maxMeshedDomainCount = hubs.MaxCount + 1
	// maxCounterpartCount limits the links that a root dials to other domains, unless that leaves one without any.
	maxCounterpartCount = 16
)

// role is a host's position in the hierarchy of matchmakers.
type role uint8

const (
	// roleNone is a host that is not elected. It matches only its own orders, while no matchmaker answers.
	roleNone role = iota
	// roleLeaf knows only its own hosts, and has roots of its domain as parents.
	roleLeaf
	// roleSpoke knows its domain, and has roots of hubs as parents.
	roleSpoke
	// roleRoot knows its domain and the hubs.
	roleRoot
)

// election is one host's view of who the matchmakers are. They have no authority,
// so hosts whose member tables differ may disagree.
type election struct {
	host *transfer.Host
	self hostid.Node
	// base is the election of the default pool, or nil in that one.
	base *election
	// poolSize is that for which a named pool's rosters were elected.
	poolSize uint32

	epochs       []*epoch.Epoch
	domain       hostid.Domain
	hasHierarchy bool
	rosters      map[hostid.Domain]*roster

	role role
	// matchmakers are those of domain, and parents those above this host. Both are in the order in which it tries them.
	matchmakers, parents []hostid.Node
	// peers are the roots of domain, and counterparts those of other domains that this host links to.
	peers, counterparts []hostid.Node
	// spokeHostCount is, on a root, the number of members of the domains that the totals do not name.
	spokeHostCount int
}

// roster caches what one epoch says about matchmaking, so that a new epoch costs no work for the other domains.
type roster struct {
	epoch       *epoch.Epoch
	activeCount int
	// matchmakers begins with the roots.
	matchmakers []hostid.Node
	rootCount   int
}

// updateRoles reports whether the member tables or the host's domain have changed.
func (e *election) updateRoles() bool {
	domain, hasHierarchy := e.host.Member.Self().Domain, e.host.State.Supports(replica.FeatureMatchmakerHierarchy)
	if domain == 0 && e.host.FindJoiningDomain != nil {
		// The dials of the matchmakers then overlap the admission.
		domain = e.host.FindJoiningDomain()
	}
	if e.base != nil && e.poolSize != e.host.ViewSpace().Size() {
		e.poolSize, e.rosters = e.host.ViewSpace().Size(), nil
	}
	if e.rosters != nil && domain == e.domain && hasHierarchy == e.hasHierarchy && slices.Equal(e.epochs, e.host.State.Epochs()) {
		return false
	}
	if hasHierarchy != e.hasHierarchy || e.rosters == nil {
		e.rosters = map[hostid.Domain]*roster{}
	}
	e.epochs, e.domain, e.hasHierarchy = slices.Clone(e.host.State.Epochs()), domain, hasHierarchy
	own := e.getRoster(domain)
	e.role, e.parents, e.peers, e.counterparts, e.spokeHostCount = roleNone, nil, nil, nil, 0
	e.matchmakers = rankNodes(own.matchmakers, e.self)
	index := slices.Index(own.matchmakers, e.self)
	if index < 0 {
		return true
	}
	// A matchmaker reports to itself, which needs no link and survives any cut.
	others := slices.DeleteFunc(e.matchmakers, func(node hostid.Node) bool { return node == e.self })
	e.matchmakers = slices.Insert(others, 0, e.self)
	if index >= own.rootCount {
		e.role, e.parents = roleLeaf, rankNodes(own.listRoots(), e.self)
		return true
	}
	e.peers = own.listRoots()
	e.selectRootsOfOtherDomains(own.epoch.Site)
	return true
}

// selectRootsOfOtherDomains sets the role, and the counterparts and parents in other domains. In a fleet of few
// domains, a spoke's matchmakers are roots, but they still need parents to order from another spoke.
func (e *election) selectRootsOfOtherDomains(site string) {
	layout := hubs.ComputeLayout(e.epochs)
	rankRoots := func(isIncluded func(*epoch.Epoch) bool) (rankings [][]hostid.Node) {
		for _, newest := range e.epochs {
			if newest.Domain != e.domain && isIncluded(newest) {
				rankings = append(rankings, rankNodes(e.getRoster(newest.Domain).listRoots(), e.self))
			}
		}
		return rankings
	}
	isMeshed := !e.hasHierarchy || len(e.epochs) <= maxMeshedDomainCount
	if e.hasHierarchy && !layout.IsHub(site) && (!isMeshed || len(layout.Spokes) > 1) {
		var rankings [][]hostid.Node
		for _, hub := range layout.RankHubs(site) {
			rankings = append(rankings, rankRoots(func(newest *epoch.Epoch) bool { return newest.Site == hub })...)
		}
		// Consecutive parents are in different hubs, so the loss of one hub leaves a parent.
		e.parents = interleaveNodes(rankings, maxRootCount)
	}
	if !isMeshed && !layout.IsHub(site) {
		e.role = roleSpoke
		return
	}
	for _, newest := range e.epochs {
		if !isMeshed && !layout.IsHub(newest.Site) {
			e.spokeHostCount += len(newest.Members)
		}
	}
	rankings := rankRoots(func(newest *epoch.Epoch) bool { return isMeshed || layout.IsHub(newest.Site) })
	e.role, e.counterparts = roleRoot, interleaveNodes(rankings, min(max(maxCounterpartCount/(len(rankings)+1), 1), linkCount))
}

// interleaveNodes returns the first node of each ranking, then the second, and so on up to depth.
func interleaveNodes(rankings [][]hostid.Node, depth int) (nodes []hostid.Node) {
	for index := range depth {
		for _, ranking := range rankings {
			if index < len(ranking) {
				nodes = append(nodes, ranking[index])
			}
		}
	}
	return nodes
}

func (e *election) getRoster(domain hostid.Domain) *roster {
	newest := e.host.State.Epoch(domain)
	if cached := e.rosters[domain]; cached != nil && cached.epoch == newest {
		return cached
	}
	if e.base == nil {
		e.rosters[domain] = newRoster(e.host, domain)
	} else {
		e.rosters[domain] = e.base.electForPool(domain, e.host.Pool, e.poolSize)
	}
	return e.rosters[domain]
}

// countActive returns the number of active hosts of domain.
func (e *election) countActive(domain hostid.Domain) int { return e.getRoster(domain).activeCount }

// countAllActive returns the number of active hosts of all domains.
func (e *election) countAllActive() (count int) {
	for _, newest := range e.epochs {
		count += e.countActive(newest.Domain)
	}
	return count
}

// isInSmallSite reports whether a message to every host of the own domain is affordable.
func (e *election) isInSmallSite() bool { return e.countActive(e.domain) <= maxSmallHostCount }

// newRoster elects the active hosts with the lowest hashes. A join or a departure replaces at most one of them.
func newRoster(host *transfer.Host, domain hostid.Domain) *roster {
	nodes := host.ListActiveNodes(domain)
	created := &roster{epoch: host.State.Epoch(domain), activeCount: len(nodes)}
	count := int(math.Ceil(math.Sqrt(float64(len(nodes)))))
	created.rootCount = count
	if host.State.Supports(replica.FeatureMatchmakerHierarchy) && count > maxRootCount {
		count, created.rootCount = max(count, len(nodes)/hostsPerMatchmaker), maxRootCount
	}
	for _, node := range nodes {
		elected := created.matchmakers
		if len(elected) < count || computeRank(node, 0) < computeRank(elected[count-1], 0) {
			index, _ := slices.BinarySearchFunc(elected, node, compareRanks(0))
			created.matchmakers = slices.Insert(elected[:min(len(elected), count-1)], index, node)
		}
	}
	return created
}

func (r *roster) listRoots() []hostid.Node { return r.matchmakers[:r.rootCount] }

// SelectRelay returns a third host that probably has a link to target, or 0. That is a matchmaker
// to which target reports, or any host of a site so small that it has no such matchmaker.
func SelectRelay(host *transfer.Host, target hostid.Node) hostid.Node {
	for _, newest := range host.State.Epochs() {
		if len(newest.ListNodeMembers(target)) == 0 {
			continue
		}
		matchmakers := rankNodes(newRoster(host, newest.Domain).matchmakers, target)
		for _, node := range append(matchmakers, host.ListActiveNodes(newest.Domain)...) {
			if node != target && node != host.Member.Self().Node {
				return node
			}
		}
	}
	return 0
}

// rankNodes returns a copy of nodes in the rendezvous order of key.
func rankNodes(nodes []hostid.Node, key hostid.Node) []hostid.Node {
	return slices.SortedFunc(slices.Values(nodes), compareRanks(key))
}

func compareRanks(key hostid.Node) func(first, second hostid.Node) int {
	return func(first, second hostid.Node) int {
		return cmp.Compare(computeRank(first, key), computeRank(second, key))
	}
}

func computeRank(node, key hostid.Node) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := (uint64(node) + uint64(key)*multiplier) * multiplier
	return (mixed ^ mixed>>32) * multiplier
}
