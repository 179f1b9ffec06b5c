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
	fleetAddressCount = 1 << 20
	minPrefixLength   = 8
	maxPrefixLength   = 29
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
	// CIDR defaults to the block that gives each host about as many addresses as
	// a /12 gives the reference fleet.
	CIDR netip.Prefix
	// Fill is the share of the block that the warm-up allocates and the steady
	// load maintains. At 1, demand exceeds the block by a few addresses.
	Fill float64
	// HotSiteShare, if positive, is the last site's share of all containers.
	HotSiteShare    float64
	Duration        time.Duration
	StartsPerMinute float64 // scaled
	WarmUpPerSecond float64 // scaled
	// RestTime is an unmeasured period of steady load after the warm-up.
	RestTime time.Duration

	DeparturesPerHour float64 // each is followed by a join
	KillCount         int
	PauseCount        int
	RebootCount       int
	DiskFaultCount    int

	// Splits are spread evenly over Duration.
	Splits        []string
	SplitDuration time.Duration
	// QuietAfterHeal suspends the steady load, so that convergence is timed exactly.
	QuietAfterHeal time.Duration

	// The burst is centred on the middle of Duration. BurstDuration 0 omits it.
	BurstDuration       time.Duration
	BurstHostCount      int // scaled
	BurstContainerCount int
	BurstFreeLimit      int
	// DonorFault is trace.Pause or trace.Kill. It hits the DonorFaultCount hosts
	// with the fewest containers as the bursting hosts exhaust their space.
	DonorFault      string
	DonorFaultCount int // scaled

	// FragmentCount scattered addresses are claimed first, each by a random host
	// of its owner's site. Each adds two ranges to the ring.
	FragmentCount          int // scaled
	ShouldReleaseFragments bool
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
	hostBitCount := bits.Len(uint(1.5*p.scaleValue(fleetAddressCount))) - 1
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
	requireRange("fill", p.Fill, 0, 1)
	requireRange("hot-site-share", p.HotSiteShare, 0, 0.99)
	requireRange("warm-up-per-second", p.WarmUpPerSecond, 1, maxCount)
	requireRange("starts-per-minute", p.StartsPerMinute, 0, maxCount)
	requireRange("departures-per-hour times duration", p.DeparturesPerHour*p.Duration.Hours(), 0, trace.MaxHostCount/2)
	requireRange("duration in seconds", p.Duration.Seconds(), 0.001, maxSeconds)
	requireRange("rest-time in seconds", p.RestTime.Seconds(), 0, maxSeconds)
	requireRange("quiet-after-heal in seconds", p.QuietAfterHeal.Seconds(), 0, maxSeconds)
	requireRange("burst-duration in seconds", p.BurstDuration.Seconds(), 0, p.Duration.Seconds())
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
	if len(p.Splits) > 0 {
		requireRange("with splits, the number of site-weights", float64(len(p.SiteWeights)), 2, 26)
		requireRange("split-duration in seconds", p.SplitDuration.Seconds(), 0.001, p.Duration.Seconds()/float64(len(p.Splits)))
	}
	if !slices.Contains([]trace.Op{"", trace.Pause, trace.Kill}, trace.Op(p.DonorFault)) {
		errs = append(errs, fmt.Errorf("donor-fault is %q, expected %q or %q", p.DonorFault, trace.Pause, trace.Kill))
	}
	return errors.Join(errs...)
}

// countUsableAddresses excludes the network, gateway and broadcast addresses.
func countUsableAddresses(cidr netip.Prefix) int { return 1<<(32-cidr.Bits()) - 3 }
