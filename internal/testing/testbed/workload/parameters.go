// Package workload generates the fleet workload as a trace: unequal sites,
// heavy-tailed container counts and lifetimes, host churn, deploy bursts and
// faults. Equal parameters give equal traces.
package workload

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/trace"
)

// FleetHostCount is the size of the reference fleet. The parameters that are
// marked "scaled" are stated for it, and scale in proportion to HostCount.
const FleetHostCount = 1800

const (
	minPrefixLength = 8
	maxPrefixLength = 29
)

// The kinds of partition.
const (
	SplitSites   = "sites"   // every site is cut off from the others
	SplitIsolate = "isolate" // the last site is cut off
	SplitCut     = "cut"     // half of the first site is cut off
	SplitOneWay  = "one-way" // packets from the first site to the others are dropped
	SplitPartial = "partial" // the first two sites reach each other only through the rest
	SplitRandom  = "random"  // every host is on a random side
)

// SplitKinds lists the valid entries of Parameters.Splits.
var SplitKinds = []string{SplitSites, SplitIsolate, SplitCut, SplitOneWay, SplitPartial, SplitRandom}

// Parameters define a workload. Times count from the end of the warm-up.
type Parameters struct {
	Seed      uint64
	HostCount int
	// SiteWeights are the relative sizes of the sites, which are named a, b, c...
	SiteWeights []float64
	// DepotCount further sites of up to MaxDepotHostCount founders each reach only those sites.
	DepotCount             int // scaled
	MaxDepotHostCount      int
	DepotKilobitsPerSecond int
	// CIDR defaults to the block that gives each host about AddressesPerHost.
	CIDR             netip.Prefix
	AddressesPerHost int
	// Fill is the share of the block that the warm-up allocates and the steady
	// load maintains. At 1, demand exceeds the block by a few addresses.
	Fill float64
	// PeakFill, if positive, is the fill after 70% of Duration. The population moves
	// linearly from Fill to PeakFill, and back at the same rate. It may exceed 1.
	PeakFill float64
	// StartHostShare, if positive, is the share of the hosts that gets all steady
	// starts. They are drawn again every StartHostInterval, from StartSite if it
	// is set. Containers of any age then end, so releases hit other hosts.
	StartHostShare    float64
	StartHostInterval time.Duration
	StartSite         string
	// HotSiteShare, if positive, is the last site's share of all containers.
	HotSiteShare    float64
	Duration        time.Duration
	StartsPerMinute float64 // scaled
	WarmUpPerSecond float64 // scaled
	// RestTime is an unmeasured period of steady load after the warm-up.
	RestTime time.Duration

	// UpgradeDuration, if positive, is the time in which each founder is upgraded,
	// from the start of the measured phase. The cluster version is raised after it.
	UpgradeDuration time.Duration

	// GrowthTime, if positive, is when a block of the first one's size is added. A
	// part of the first is then reserved, and IPv6 is enabled.
	GrowthTime time.Duration

	DeparturesPerHour float64 // each is followed by a join
	KillCount         int
	PauseCount        int
	RebootCount       int
	DiskFaultCount    int

	// Splits are spread evenly over Duration.
	Splits        []string
	SplitDuration time.Duration
	// SplitShift moves each split, for example so that it begins or ends with a burst.
	SplitShift time.Duration
	// QuietAfterHeal suspends the steady load, so that convergence is timed exactly.
	QuietAfterHeal time.Duration

	// Each burst is centred on one of BurstCount equal parts of Duration, and ends
	// its containers before the next begins. BurstDuration 0 omits them.
	BurstCount          int
	BurstDuration       time.Duration
	BurstHostCount      int // scaled
	BurstContainerCount int
	BurstFreeLimit      int
	// HasFloors repeats each burst against the floor servers.
	HasFloors bool
	// DonorFault is trace.Pause or trace.Kill. It hits the DonorFaultCount hosts
	// with the fewest containers as the bursting hosts exhaust their space.
	DonorFault      string
	DonorFaultCount int // scaled

	// FragmentCount scattered addresses are claimed first, each by a random host
	// of its owner's site. Each adds two ranges to the ring.
	FragmentCount          int // scaled
	ShouldReleaseFragments bool

	// StableShare of the block and of the starts has addresses that move between hosts, and JoinShare of
	// HostCount joins within a minute. Only the scripts of a large fleet use them.
	StableShare, JoinShare float64

	// script, if set, schedules the whole trace.
	script func(*Generator)
	// ShouldOmitMassFailure gives the baseline of a script with a mass failure.
	ShouldOmitMassFailure bool
	// HasExternalPowerLoss omits a script's kills and reboots, so that real power losses can take their place.
	HasExternalPowerLoss bool
}

// scaleValue converts a value of the reference fleet to HostCount hosts.
func (p Parameters) scaleValue(value float64) float64 {
	return value * float64(p.HostCount) / FleetHostCount
}

func (p Parameters) scaleCount(count int) int { return int(math.Ceil(p.scaleValue(float64(count)))) }

func (p Parameters) selectCIDR() netip.Prefix {
	if p.CIDR.IsValid() {
		return p.CIDR.Masked()
	}
	// The factor 1.5 rounds to the nearest power of two.
	hostBitCount := bits.Len(uint(1.5*float64(p.HostCount*p.AddressesPerHost))) - 1
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 32, 0, 0}), max(minPrefixLength, 32-hostBitCount)).Masked()
}

func (p Parameters) validateRanges() error {
	var errs []error
	requireRange := func(name string, value, minimum, maximum float64) {
		if math.IsNaN(value) || value < minimum || value > maximum {
			errs = append(errs, fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum))
		}
	}
	const maxCount, maxSeconds = 1e8, 30 * 24 * 3600
	requireRange("the number of site-weights", float64(len(p.SiteWeights)), 1, 26)
	for _, weight := range p.SiteWeights {
		requireRange("an entry of site-weights", weight, 1e-6, 1e6)
	}
	requireRange("hosts", float64(p.HostCount), float64(len(p.SiteWeights)), trace.MaxHostCount/2)
	requireRange("depots", float64(p.DepotCount), 0, FleetHostCount)
	requireRange("max-depot-hosts", float64(p.MaxDepotHostCount), 1, 1000)
	requireRange("depot-kbit", float64(p.DepotKilobitsPerSecond), 1, maxCount)
	requireRange("stable-share", p.StableShare, 0, 0.25)
	requireRange("join-share", p.JoinShare, 0, 1)
	requireRange("fill", p.Fill, 0, 1)
	requireRange("addresses-per-host", float64(p.AddressesPerHost), 4, 1<<16)
	requireRange("peak-fill", p.PeakFill, 0, 2)
	requireRange("start-host-share", p.StartHostShare, 0, 1)
	requireRange("start-host-interval in seconds", p.StartHostInterval.Seconds(), 0.1, maxSeconds)
	requireRange("upgrade-duration in seconds", p.UpgradeDuration.Seconds(), 0, maxSeconds)
	requireRange("growth-time in seconds", p.GrowthTime.Seconds(), 0, p.Duration.Seconds())
	requireRange("bursts", float64(p.BurstCount), 1, 1000)
	requireRange("hot-site-share", p.HotSiteShare, 0, 0.99)
	requireRange("warm-up-per-second", p.WarmUpPerSecond, 1, maxCount)
	requireRange("starts-per-minute", p.StartsPerMinute, 0, maxCount)
	requireRange("departures-per-hour times duration", p.DeparturesPerHour*p.Duration.Hours(), 0, trace.MaxHostCount/2)
	requireRange("duration in seconds", p.Duration.Seconds(), 0.001, maxSeconds)
	requireRange("rest-time in seconds", p.RestTime.Seconds(), 0, maxSeconds)
	requireRange("quiet-after-heal in seconds", p.QuietAfterHeal.Seconds(), 0, maxSeconds)
	requireRange("burst-duration in seconds", p.BurstDuration.Seconds(), 0, p.Duration.Seconds()/float64(p.BurstCount))
	requireRange("burst-hosts", float64(p.BurstHostCount), 0, FleetHostCount)
	requireRange("burst-containers", float64(p.BurstContainerCount), 0, 10_000)
	requireRange("burst-free-limit", float64(p.BurstFreeLimit), 0, maxCount)
	requireRange("donor-faults", float64(p.DonorFaultCount), 0, FleetHostCount)
	for _, count := range []int{p.KillCount, p.PauseCount, p.RebootCount, p.DiskFaultCount} {
		requireRange("each of kills, pauses, reboots and disk-faults", float64(count), 0, 1e6)
	}
	if len(errs) > 0 {
		return errors.Join(errs...)
	}

	cidr := p.selectCIDR()
	if !cidr.Addr().Is4() || cidr.Bits() < minPrefixLength || cidr.Bits() > maxPrefixLength {
		return fmt.Errorf("cidr is %s, expected an IPv4 block from /%d to /%d", cidr, minPrefixLength, maxPrefixLength)
	}
	requireRange("fragments, scaled to hosts,", float64(p.scaleCount(p.FragmentCount)), 0, float64(countUsableAddresses(cidr)/4))
	for _, kind := range p.Splits {
		if !slices.Contains(SplitKinds, kind) {
			errs = append(errs, fmt.Errorf("splits has the kind %q, expected one of %q", kind, SplitKinds))
		}
	}
	if p.StartSite != "" && (len(p.StartSite) != 1 || int(p.StartSite[0]-'a') >= len(p.SiteWeights)) {
		errs = append(errs, fmt.Errorf("start-site is %q, expected one of the first %d letters", p.StartSite, len(p.SiteWeights)))
	}
	if p.script != nil {
		requireRange("for this preset, the number of site-weights", float64(len(p.SiteWeights)), 2, 26)
	}
	if len(p.Splits) > 0 {
		requireRange("with splits, the number of site-weights", float64(len(p.SiteWeights)), 2, 26)
		requireRange("split-shift in seconds", p.SplitShift.Abs().Seconds(), 0, (p.Duration/time.Duration(len(p.Splits))-p.SplitDuration).Seconds()/2)
		requireRange("split-duration in seconds", p.SplitDuration.Seconds(), 0.001, p.Duration.Seconds()/float64(len(p.Splits)))
	}
	if !slices.Contains([]trace.Op{"", trace.Pause, trace.Kill}, trace.Op(p.DonorFault)) {
		errs = append(errs, fmt.Errorf("donor-fault is %q, expected %q or %q", p.DonorFault, trace.Pause, trace.Kill))
	}
	return errors.Join(errs...)
}

// countUsableAddresses excludes the network, gateway and broadcast addresses.
func countUsableAddresses(cidr netip.Prefix) int { return 1<<(32-cidr.Bits()) - 3 }
