package fleet

import (
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/simulator"
)

const minContainerCount, maxContainerCount = 5, 600

// completeFleet is the churnModel of complete nodes.
type completeFleet struct {
	*simulator.Cluster
	duration time.Duration
	// observers holds one host of each site. They are the seeds and never depart.
	observers, replaceable []*simulator.Host
	unavailable            *simulator.Host
	departureCount         int
}

func newCompleteFleet(options ChurnOptions) churnModel {
	f := &completeFleet{duration: options.Duration, Cluster: simulator.New(simulator.Options{
		Seed: options.Seed, CIDR: cidr, IsLarge: true, HasFenceHook: true, EvidenceDelay: evidenceDelay,
	})}
	for _, site := range sites {
		f.observers = append(f.observers, f.AddHost(site.name))
	}
	f.unavailable = f.AddHost(sites[0].name)
	for index := len(f.Hosts); index < options.HostCount; index++ {
		f.joinHost(selectSite(index))
	}
	f.Bootstrap()
	f.unavailable.AllocateMany(maxContainerCount / 2)
	f.unavailable.CutPower()
	f.AfterFunc(drawInterval(f.Random, churnInterval), f.replaceHost)
	return f
}

func (f *completeFleet) joinHost(site string) {
	host := f.AddHost(site)
	host.Disk.DiscardsEntries = true
	f.replaceable = append(f.replaceable, host)
	f.AfterFunc(30*time.Second, func() {
		for range minContainerCount + f.Random.IntN(maxContainerCount-minContainerCount) {
			if host.IsRunning() {
				host.AllocateNext()
			}
		}
	})
}

func (f *completeFleet) replaceHost() {
	if f.Now() > f.duration {
		return
	}
	index := f.Random.IntN(len(f.replaceable))
	host := f.replaceable[index]
	f.replaceable = slices.Delete(f.replaceable, index, index+1)
	if f.departureCount++; f.departureCount%2 == 0 {
		host.Destroy()
	} else {
		host.ReleaseAll()
		host.Leave()
	}
	// The machine is removed even if its leave has failed.
	f.AfterFunc(time.Minute, host.Discard)
	f.joinHost(host.Config.Site)
	f.AfterFunc(drawInterval(f.Random, churnInterval), f.replaceHost)
}

func (f *completeFleet) advanceTime(isSplit bool) {
	f.ReplaceCuts(func() {
		if isSplit {
			f.IsolateSite(sites[0].name)
			f.IsolateSite(sites[1].name)
		}
	})
	f.RunFor(sampleInterval)
}

func (f *completeFleet) takeSample() sample {
	result := sample{departureCount: f.departureCount}
	for _, observer := range f.observers {
		result.addDomain(observer.Node.Replica, observer.ID().Domain, func(node hostid.Node) bool { return f.FindHost(node).IsRunning() })
	}
	return result
}

func (f *completeFleet) restartUnavailableHost() { f.unavailable.Start() }

// checkUniqueness has nothing to add: the simulator checks after every event.
func (f *completeFleet) checkUniqueness() error { return nil }
