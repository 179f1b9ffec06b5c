package fleet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// idealFleet is the churnModel that runs the shipped membership, ownership,
// allocator and replica of every host over an ideal network. Sites run in
// parallel, and exchange their epochs and records once per sampleInterval.
type idealFleet struct {
	sites       []*idealSite
	unavailable *idealHost
}

func newIdealFleet(options ChurnOptions) churnModel {
	addresses, err := block.New(netip.MustParsePrefix(cidr), netip.Addr{}, nil)
	requireNoError(err)
	f, genesis := &idealFleet{}, &replica.Genesis{Cluster: 1, Block: addresses}
	var firstEpochs []*epoch.Epoch
	for index, description := range sites {
		site := &idealSite{
			name: description.name, domain: hostid.Domain(index + 1), genesis: genesis,
			random: rand.New(rand.NewPCG(options.Seed, uint64(index))), byNode: make(map[hostid.Node]*idealHost),
			hasEvidence: make(map[hostid.Node]bool),
		}
		var founders []*epoch.Member
		for hostIndex := range options.HostCount {
			if selectSite(hostIndex) == site.name {
				founders = append(founders, site.addHost().describeAsFounder())
			}
		}
		f.sites, firstEpochs = append(f.sites, site), append(firstEpochs, epoch.NewFirst(site.domain, site.name, founders, nil))
	}
	epoch.DivideBlock(addresses, firstEpochs)
	for index, site := range f.sites {
		for _, host := range site.hosts {
			host.startProcess(nil, firstEpochs, nil)
		}
		site.scheduleChurn(churnInterval*100/time.Duration(sites[index].hostPercent), options.Duration)
	}
	f.unavailable = f.sites[0].hosts[0]
	f.sites[0].disconnectHost(f.unavailable)
	return f
}

func (f *idealFleet) advanceTime(isSplit bool) {
	if !isSplit {
		f.exchangeUpdates()
	}
	var group sync.WaitGroup
	for _, site := range f.sites {
		group.Go(func() {
			for deadline := site.Now() + sampleInterval; site.RunNext(deadline); {
			}
		})
	}
	group.Wait()
}

func (f *idealFleet) exchangeUpdates() {
	for _, origin := range f.sites {
		for _, destination := range f.sites {
			if destination != origin {
				destination.publishUpdates(origin.unexchanged...)
			}
		}
		origin.unexchanged = nil
	}
}

func (f *idealFleet) takeSample() (result sample) {
	for _, site := range f.sites {
		result.departureCount += site.departureCount
		result.addDomain(site.hosts[0].replica, site.domain, func(node hostid.Node) bool { return site.byNode[node] != nil })
	}
	return result
}

func (f *idealFleet) restartUnavailableHost() {
	f.sites[0].connectHost(f.unavailable)
	f.unavailable.applyUpdates()
	f.unavailable = nil
}

func (f *idealFleet) checkUniqueness() error {
	var spans []block.Span
	if f.unavailable != nil {
		spans = append(spans, f.unavailable.listAdoptedSpans()...)
	}
	for _, site := range f.sites {
		for _, host := range site.hosts {
			spans = append(spans, host.listAdoptedSpans()...)
		}
	}
	slices.SortFunc(spans, func(left, right block.Span) int { return cmp.Compare(left.First, right.First) })
	for index := 1; index < len(spans); index++ {
		if spans[index].First < spans[index-1].End {
			return fmt.Errorf("after %v, two hosts have adopted offset %d", f.sites[0].Now(), spans[index].First)
		}
	}
	return nil
}

// requireNoError panics on an error that no valid update can cause.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
