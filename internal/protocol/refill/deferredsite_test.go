package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestJoinerGetsAReserveWhileOneHostOfARebootedSiteStaysDown(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 7)
	for _, host := range cluster.Hosts {
		host.CutPower()
	}
	cluster.RunFor(time.Minute)
	for _, host := range cluster.Hosts[:6] {
		host.Start()
		cluster.RunFor(2 * time.Second)
	}
	cluster.RunFor(time.Minute)
	joiner := cluster.AddHost("a")
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	cluster.RunFor(time.Minute)
	var violation error
	if refilltest.CountFree(joiner) == 0 {
		violation = fmt.Errorf("%s has no reserve a minute after it has joined", joiner)
	}
	knownbug.ExpectFailure(t, "N574", violation, "has no reserve")
}

func deferAllAddresses(host *simulator.Host) {
	host.RunOnLoop("defer all addresses", func() {
		host.Node.Allocator.SetDeferred(slices.Collect(host.Node.Allocator.CopySpace().Owned.Spans()))
	})
}

func TestSmallSiteReplacesItsDeferredAddresses(t *testing.T) {
	for _, siteSizes := range [][]int{{4, 1}, {4, 2}, {4, 3}} {
		cluster := refilltest.StartCluster(t, "10.32.0.0/20", siteSizes...)
		// The large site then has fewer free addresses per host.
		require.Equal(t, 40, cluster.Hosts[0].AllocateMany(40))
		cluster.RunFor(time.Minute)
		smallSite := cluster.Hosts[siteSizes[0]:]
		for _, host := range smallSite {
			deferAllAddresses(host)
		}
		cluster.RunFor(time.Minute)
		for _, host := range smallSite {
			require.GreaterOrEqual(t, host.Node.Allocator.Counts().Ready, 64, "%s of %v", host, siteSizes)
		}
		refilltest.RequireQuiescence(t, cluster)
	}
}

func TestReplacementsDoNotEmptyAPoorerSite(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/21", 6, 1, 1, 1, 1, 1, 1)
	largeSite, smallSites := cluster.Hosts[:6], cluster.Hosts[6:]
	countLargeSiteFree := func() (count int) {
		for _, host := range largeSite {
			count += refilltest.CountFree(host)
		}
		return count
	}
	// A burst would drain random small sites, which could then take addresses without any deferral.
	for range 100 {
		for _, host := range largeSite {
			require.Equal(t, 1, host.AllocateMany(1))
		}
		cluster.RunFor(time.Second)
	}
	cluster.RunFor(time.Minute)
	initialCount := countLargeSiteFree()
	for _, host := range smallSites {
		deferAllAddresses(host)
		cluster.RunFor(5 * time.Second)
	}
	refilltest.RequireQuiescence(t, cluster)
	require.GreaterOrEqual(t, countLargeSiteFree(), initialCount*3/4)
}

func TestDeferralEndsWhileAnotherSiteKeepsChanging(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/20", 7, 3)
	site := cluster.Hosts[:7]
	hasDeferral := func(host *simulator.Host) bool { return host.Node.Allocator.Counts().HasDeferral }
	for _, host := range site {
		host.CutPower()
	}
	cluster.RunFor(time.Minute)
	for _, host := range site {
		host.Start()
		cluster.RunFor(2 * time.Second)
	}
	require.True(t, slices.ContainsFunc(site, hasDeferral))
	for range 12 {
		cluster.AddHost("b")
		cluster.RunFor(5 * time.Second)
	}
	require.False(t, slices.ContainsFunc(site, hasDeferral))
}
