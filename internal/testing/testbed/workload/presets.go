package workload

import (
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// Preset is a named workload.
type Preset struct {
	Name        string
	Description string
	Parameters  Parameters
}

// NewFleetParameters returns the steady workload of the reference fleet.
func NewFleetParameters() Parameters {
	return Parameters{
		Seed:                   1,
		HostCount:              FleetHostCount,
		SiteWeights:            []float64{3, 2, 1},
		MaxDepotHostCount:      16,
		DepotKilobitsPerSecond: 512,
		AddressesPerHost:       582,
		Fill:                   0.5,
		StartHostInterval:      10 * time.Second,
		BurstCount:             1,
		Duration:               time.Minute,
		StartsPerMinute:        40_000,
		WarmUpPerSecond:        18_000,
		RestTime:               5 * time.Second,
		DeparturesPerHour:      50,
		SplitDuration:          20 * time.Second,
		BurstHostCount:         200,
		BurstContainerCount:    500,
		BurstFreeLimit:         100,
		DonorFaultCount:        180,
	}
}

// NewDemoParameters returns a short run that two cores can sustain.
func NewDemoParameters() Parameters {
	p := NewFleetParameters()
	p.HostCount, p.Duration, p.RestTime = 12, 15*time.Second, time.Second
	p.StartsPerMinute, p.WarmUpPerSecond, p.DeparturesPerHour = 1_800_000, 150_000, 0
	p.Splits, p.SplitDuration, p.QuietAfterHeal = []string{SplitSites}, 8*time.Second, time.Second
	p.KillCount = 1
	return p
}

// ListPresets returns the benchmarks.
func ListPresets() []Preset {
	var presets []Preset
	addPreset := func(name, description string, changes ...func(*Parameters)) {
		parameters := NewFleetParameters()
		for _, change := range changes {
			change(&parameters)
		}
		presets = append(presets, Preset{name, description, parameters})
	}
	withBurst := func(duration time.Duration) func(*Parameters) {
		return func(p *Parameters) { p.BurstDuration, p.Duration = duration, 40*time.Second }
	}
	withDonorFault := func(op trace.Op) func(*Parameters) {
		return func(p *Parameters) { p.DonorFault = string(op) }
	}
	withSplit := func(p *Parameters) { p.Splits = []string{SplitSites} }
	withFragments := func(p *Parameters) { p.FragmentCount, p.Fill = 60_000, 0.3 }
	withoutLoad := func(p *Parameters) {
		p.StartsPerMinute, p.DeparturesPerHour, p.Fill, p.RestTime = 0, 0, 0, 30*time.Second
	}
	withScarcity := func(peakFill float64) func(*Parameters) {
		return func(p *Parameters) {
			p.AddressesPerHost, p.Fill, p.PeakFill, p.StartHostShare = 146, 0.9, peakFill, 0.2
			p.StartsPerMinute, p.WarmUpPerSecond = 60_000, 12_000
		}
	}

	addPreset("fleet", "steady load with host churn")
	addPreset("fleet-split", "steady load through a split between the sites", withSplit)
	addPreset("idle", "cold start, then no load", withoutLoad)
	addPreset("herd-1s", "200 hosts start 500 containers each in 1 s", withBurst(time.Second))
	addPreset("herd-10s", "200 hosts start 500 containers each in 10 s", withBurst(10*time.Second))
	addPreset("herd-1s-split", "herd-1s during a split", withBurst(time.Second), withSplit)
	addPreset("herd-10s-split", "herd-10s during a split", withBurst(10*time.Second), withSplit)
	addPreset("herd-donors-paused", "herd-1s with the likely donors paused at the peak", withBurst(time.Second), withDonorFault(trace.Pause))
	addPreset("herd-donors-killed", "herd-1s with the likely donors killed at the peak", withBurst(time.Second), withDonorFault(trace.Kill))
	addPreset("scarcity", "90% to 97% full, with releases on other hosts than the starts", withScarcity(0.97))
	addPreset("scarcity-overfull", "scarcity that briefly passes 100%", withScarcity(1.005))
	addPreset("scarcity-one-site", "scarcity with all starts in the smallest site", withScarcity(0.97), func(p *Parameters) {
		p.StartSite, p.StartHostShare = "c", 0.5
	})
	addPreset("deploys", "three successive deploys on different hosts at 80% full, with donors paused", withBurst(time.Second), withDonorFault(trace.Pause),
		func(p *Parameters) { p.BurstCount, p.Fill = 3, 0.8 })
	addPreset("upgrade", "a host-by-host upgrade from --old-ringlet through a burst and a split", withBurst(time.Second), withSplit, func(p *Parameters) {
		p.Fill, p.UpgradeDuration, p.SplitDuration = 0.7, 30*time.Second, 6*time.Second
	})
	addPreset("growth", "a full block gets a second one, a reservation and IPv6", withScarcity(1.1), func(p *Parameters) {
		p.Fill, p.Duration, p.GrowthTime = 0.97, 40*time.Second, 12*time.Second
	})
	addPreset("fragmented", "steady load and restarts on a ring of over 100,000 ranges", withFragments, func(p *Parameters) { p.KillCount = 5 })
	addPreset("fragmented-idle", "no load on a ring of over 100,000 ranges", withFragments, withoutLoad)
	addPreset("defragment", "the containers that fragmented the ring end", withFragments, func(p *Parameters) {
		p.ShouldReleaseFragments, p.Duration = true, 3*time.Minute
	})
	addPreset("defragment-idle", "defragment without other load, for 5 minutes", withFragments, withoutLoad, func(p *Parameters) {
		p.ShouldReleaseFragments, p.Duration, p.RestTime = true, 5*time.Minute, time.Second
	})
	withScript := func(script func(*Generator), fill float64) func(*Parameters) {
		return func(p *Parameters) { p.script, p.Fill = script, fill }
	}
	addPreset("split-surge", "extra containers start and end during a split, at up to half full", withScript((*Generator).scheduleSplitSurgeScript, 0.27))
	addPreset("waves", "eight bursts on different hosts, of which a few containers stay, at up to 40% full", withScript((*Generator).scheduleWavesScript, 0.25))
	addPreset("waves-75", "waves at up to 75% full", withScript((*Generator).scheduleWavesScript, 0.61))
	addPreset("leak", "a few hosts leak 39% of the block and release most of it, before two waves", withScript((*Generator).scheduleLeakScript, 0.4))
	withPools := func(fillDuration time.Duration) func(*Parameters) {
		return func(p *Parameters) {
			p.script, p.AddressesPerHost = func(g *Generator) { g.schedulePoolsScript(fillDuration) }, 146
		}
	}
	addPreset("pools", "32 unequal pools, each 80% full with at least 4 free addresses per host that uses it", withPools(100*time.Second))
	addPreset("pools-split", "pools through a split between the sites", withPools(100*time.Second), withSplit)
	addPreset("pools-burst", "pools, with all of them filled from empty in 20 s", withPools(20*time.Second))
	addPreset("churn", "an hour's departures and joins in 2 minutes, through two splits", func(p *Parameters) {
		p.Duration, p.DeparturesPerHour = 2*time.Minute, 1500
		p.Splits, p.SplitDuration = []string{SplitSites, SplitIsolate}, 45*time.Second
	})
	addPreset("convergence", "a site split, a cut through a site and a one-way split", func(p *Parameters) {
		p.Duration, p.QuietAfterHeal, p.Fill, p.DeparturesPerHour = 90*time.Second, 8*time.Second, 0.7, 600
		p.Splits = []string{SplitSites, SplitCut, SplitOneWay}
	})
	addPreset("long-split", "a split of 10 minutes", withSplit, func(p *Parameters) {
		p.Duration, p.SplitDuration, p.QuietAfterHeal = 11*time.Minute, 10*time.Minute, 8*time.Second
	})
	addPreset("hot-site", "the smallest site has 70% of the demand and is cut off", func(p *Parameters) {
		p.HotSiteShare, p.Fill, p.Splits, p.SplitDuration = 0.7, 0.3, []string{SplitIsolate}, 40*time.Second
	})
	addPreset("fill-95", "a block that is 95% full", func(p *Parameters) { p.Fill = 0.95 })
	addPreset("fill-100", "a full block, with refusals", func(p *Parameters) { p.Fill, p.DeparturesPerHour = 1, 0 })
	addPreset("rate-400k", "400,000 starts a minute", func(p *Parameters) { p.StartsPerMinute = 400_000 })
	addPreset("hosts-5000", "5,000 hosts", func(p *Parameters) { p.HostCount, p.Fill, p.WarmUpPerSecond = 5000, 0.3, 6000 })
	addPreset("faults", "a burst and every kind of fault, on 100 hosts", func(p *Parameters) {
		p.HostCount, p.Fill, p.StartsPerMinute, p.WarmUpPerSecond = 100, 0.7, 400_000, 90_000
		p.Splits, p.SplitDuration = []string{SplitCut, SplitOneWay, SplitSites, SplitPartial, SplitRandom}, 7*time.Second
		p.BurstDuration, p.DeparturesPerHour = time.Second, 360
		p.KillCount, p.PauseCount, p.RebootCount, p.DiskFaultCount = 20, 10, 10, 10
	})
	addPreset("mass-failure", "400 hosts pause, lose power or are destroyed during a burst, at 85% to 89% full", func(p *Parameters) {
		p.script, p.SiteWeights, p.BurstDuration = (*Generator).scheduleMassFailureScript, []float64{18, 11, 7}, 10*time.Second
		p.StartHostShare, p.StartHostInterval = 0.2, 4*time.Second
	})
	addPreset("release-check", "an upgrade from --old-ringlet, a mass failure, splits, a full block and power losses", func(p *Parameters) {
		p.script, p.SiteWeights, p.BurstDuration = (*Generator).scheduleReleaseCheckScript, []float64{18, 12, 6}, 10*time.Second
		p.StartHostShare, p.QuietAfterHeal = 0.2, 10*time.Second
	})
	addPreset("lost-site", "a site is destroyed, and its space returns while hosts leave and join", func(p *Parameters) {
		p.script, p.DeparturesPerHour = (*Generator).scheduleLostSiteScript, 720
	})
	withLargeFleet := func(script func(*Generator), siteWeights ...float64) func(*Parameters) {
		return func(p *Parameters) {
			p.script, p.HostCount, p.SiteWeights, p.AddressesPerHost = script, LargeFleetHostCount, siteWeights, 65
			p.StartsPerMinute, p.StableShare, p.JoinShare = 2000*60*FleetHostCount/LargeFleetHostCount, 0.03, 0.1
			p.BurstHostCount, p.BurstDuration = 22, 10*time.Second
		}
	}
	zoneWeights := []float64{30, 24, 19, 15, 12, 10, 8, 7}
	addPreset("zones", "16,000 hosts in 8 zones, 80% to 92% full, with a burst, moving addresses and a mass join",
		withLargeFleet((*Generator).scheduleLargeFleetScript, zoneWeights...))
	addPreset("zones-faults", "zones with a mass failure during the burst and a split during the mass join",
		withLargeFleet((*Generator).scheduleLargeFleetFaultsScript, zoneWeights...))
	addPreset("rate-ramp", "the hosts of zones at 90% full, with 1 to 16 times its start rate",
		withLargeFleet((*Generator).scheduleRateRampScript, zoneWeights...))
	addPreset("fill-ramp", "the hosts and the start rate of zones, from 92% to 99% full",
		withLargeFleet((*Generator).scheduleFillRampScript, zoneWeights...))
	addPreset("depots", "the load of zones, in 3 data centres and 300 depots on thin links",
		withLargeFleet((*Generator).scheduleLargeFleetScript, 3, 2, 1), func(p *Parameters) { p.DepotCount = 34 })
	addPreset("holdout", "16,000 hosts under another load, for final figures only: never tune to it",
		withLargeFleet((*Generator).scheduleHoldoutScript, 11, 5, 3, 1, 1), func(p *Parameters) {
			p.DepotCount, p.MaxDepotHostCount, p.DepotKilobitsPerSecond, p.StableShare = 15, 9, 1000, 0.05
			p.StartHostShare, p.StartHostInterval = 0.3, 7*time.Second
			p.BurstHostCount, p.BurstContainerCount, p.BurstDuration = 56, 120, 4*time.Second
		})
	addPreset("small-sites", "100 idle one-host depots, whose links are all cut for 10 s", func(p *Parameters) {
		p.script, p.HostCount, p.SiteWeights = (*Generator).scheduleSmallSitesScript, 109, []float64{1, 1, 1}
		p.DepotCount, p.MaxDepotHostCount, p.AddressesPerHost = FleetHostCount, 1, 65
	})
	return presets
}
