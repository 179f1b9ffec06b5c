package workload

import (
	"fmt"
	"math"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// Demand is log-normal and clipped. In a half-full block, hosts then run from
// about 5 to about 1,200 containers, and 13% need more than an even share.
const (
	medianDemand = 1000
	demandSigma  = 1.0
	minDemand    = 25
	maxDemand    = 6000
)

type host struct {
	trace.Host
	// demand is the host's relative share of container starts. It is an integer,
	// so that floating-point differences between processors cannot change a trace.
	demand int64
	// isReserved excludes a host that is bursting or faulty from further faults.
	isReserved  bool
	hasDeparted bool
	indexInSite int
	// No container starts before downUntil. All requests wait until then, and until pausedUntil.
	downUntil, pausedUntil time.Duration
}

// fleet is the set of hosts that receive containers.
type fleet struct {
	// sites omits the depots.
	sites             []string
	hosts             []*host
	cumulativeDemands []int64
	nameCounts        map[string]int // per site
	// startHosts, if not empty, get all steady starts.
	startHosts []*host
}

func (g *Generator) createFounders() {
	p := g.parameters
	g.nameCounts = map[string]int{}
	depotHosts := g.createDepots()
	var remainingWeight float64
	for _, weight := range p.SiteWeights {
		remainingWeight += weight
	}
	for index, weight := range p.SiteWeights {
		site := string(rune('a' + index))
		g.sites = append(g.sites, site)
		remainingCount, laterSiteCount := p.HostCount-len(depotHosts)-len(g.hosts), len(p.SiteWeights)-index-1
		count := int(math.Round(float64(remainingCount) * weight / remainingWeight))
		remainingWeight -= weight
		for range max(1, min(count, remainingCount-laterSiteCount)) {
			g.hosts = append(g.hosts, g.createHost(site))
		}
	}
	g.hosts = append(g.hosts, depotHosts...)
	for _, founder := range g.hosts {
		g.header.Hosts = append(g.header.Hosts, founder.Host)
	}
	if p.HotSiteShare > 0 && len(g.sites) > 1 {
		g.concentrateDemand(g.sites[len(g.sites)-1], p.HotSiteShare)
	}
	g.indexDemands()
}

func (g *Generator) createHost(site string) *host {
	g.nameCounts[site]++
	demand := int64(medianDemand * math.Exp(demandSigma*g.random.NormFloat64()))
	return &host{
		Host:        trace.Host{Name: fmt.Sprintf("%s-%03d", site, g.nameCounts[site]), Site: site},
		indexInSite: g.nameCounts[site] - 1,
		demand:      min(max(demand, minDemand), maxDemand),
	}
}

// concentrateDemand scales the demands in site to share of the total.
func (f *fleet) concentrateDemand(site string, share float64) {
	demandByMembership := map[bool]float64{}
	for _, member := range f.hosts {
		demandByMembership[member.Site == site] += float64(member.demand)
	}
	factor := share / (1 - share) * demandByMembership[false] / demandByMembership[true]
	for _, member := range f.hosts {
		if member.Site == site {
			member.demand = max(1, int64(float64(member.demand)*factor))
		}
	}
}

// indexDemands must follow every change to f.hosts.
func (f *fleet) indexDemands() {
	f.cumulativeDemands = f.cumulativeDemands[:0]
	var total int64
	for _, member := range f.hosts {
		total += member.demand
		f.cumulativeDemands = append(f.cumulativeDemands, total)
	}
}

// drawHostByDemand picks a host with a probability proportional to its demand.
func (g *Generator) drawHostByDemand() *host {
	index, _ := slices.BinarySearch(g.cumulativeDemands, 1+g.random.Int64N(g.cumulativeDemands[len(g.hosts)-1]))
	return g.hosts[index]
}

// drawSiteHost picks a host of site uniformly. The site must have one.
func (g *Generator) drawSiteHost(site string) *host {
	for {
		if candidate := g.hosts[g.random.IntN(len(g.hosts))]; candidate.Site == site {
			return candidate
		}
	}
}

// drawHosts picks up to count different hosts of candidates uniformly.
func (g *Generator) drawHosts(candidates []*host, count int) []*host {
	hosts := slices.Clone(candidates)
	g.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts[:min(count, len(hosts))]
}

func (f *fleet) listSiteHosts(site string) []*host {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(member *host) bool { return member.Site != site })
}

// removeHosts ends the load on departing, and returns their containers.
func (g *Generator) removeHosts(departing ...*host) []container {
	for _, member := range departing {
		member.hasDeparted = true
	}
	g.hosts, g.startHosts = selectRemainingHosts(g.hosts), selectRemainingHosts(g.startHosts)
	g.indexDemands()
	return g.removeDepartedContainers()
}

// reserveSiteHost returns nil if every host of site is reserved.
func (g *Generator) reserveSiteHost(site string) *host {
	return g.reserveOneOf(slices.DeleteFunc(g.listUnreservedHosts(), func(member *host) bool { return member.Site != site }))
}

func (f *fleet) listUnreservedHosts() []*host {
	return slices.DeleteFunc(slices.Clone(f.hosts), func(member *host) bool { return member.isReserved })
}

// reserveRandomHost returns nil if every host is reserved.
func (g *Generator) reserveRandomHost() *host { return g.reserveOneOf(g.listUnreservedHosts()) }

// reserveOneOf returns nil if there are no candidates.
func (g *Generator) reserveOneOf(candidates []*host) *host {
	if len(candidates) == 0 {
		return nil
	}
	selected := candidates[g.random.IntN(len(candidates))]
	selected.isReserved = true
	return selected
}
