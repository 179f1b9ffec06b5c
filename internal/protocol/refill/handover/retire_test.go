package handover_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func setRetiring(isRetiring bool, hosts ...*simulator.Host) {
	for _, host := range hosts {
		host.RequestDrain(api.DrainRequest{Cancels: !isRetiring})
	}
}

func TestRetiringHostKeepsNoFreeSpaceAndServesStarts(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.0.0.0/20", 6, 3)
	host, retiring := cluster.Hosts[0], cluster.Hosts[:3]
	require.Equal(t, 40, host.AllocateMany(40))
	cluster.RunFor(refilltest.SettleTime)
	setRetiring(true, retiring...)
	cluster.RunFor(time.Second)
	for _, other := range retiring {
		require.Zero(t, refilltest.CountFree(other), other)
	}
	refilltest.RequireQuiescence(t, cluster)

	require.Equal(t, 20, host.AllocateMany(20))
	cluster.RunFor(2 * time.Second)
	require.Equal(t, 60, host.Node.Allocator.Counts().Owned)
	host.ReleaseAll()
	cluster.RunFor(refilltest.SettleTime)
	require.Zero(t, host.Node.Allocator.Counts().Owned)
	refilltest.RequireQuiescence(t, cluster)

	setRetiring(false, host)
	cluster.RunFor(refilltest.SettleTime)
	require.Positive(t, refilltest.CountFree(host), "the reserve must return without a start")
	cluster.RequireFullAllocation(host)
}

func TestRetiringHostKeepsItsSpaceUntilAPeerOfItsSiteConsents(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.0.0.0/20", 3, 3)
	site, host := cluster.Hosts[:3], cluster.Hosts[0]
	freeCount := refilltest.CountFree(host)
	setRetiring(true, site...)
	cluster.RunFor(refilltest.SettleTime)
	require.Equal(t, freeCount, refilltest.CountFree(host))

	cluster.Isolate(host)
	setRetiring(false, site[1])
	cluster.RunFor(refilltest.SettleTime)
	require.Equal(t, freeCount, refilltest.CountFree(host))
	cluster.Heal()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return refilltest.CountFree(host) == 0 }))
}

// The simulator fails a test on any duplicate.
func TestRetirementDuringFaultsLosesNoAddress(t *testing.T) {
	for seed := range uint64(10) {
		cluster := simulator.NewForTest(t, simulator.Options{Seed: seed, CIDR: "10.0.0.0/23"})
		cluster.AddHosts("a", 5)
		cluster.AddHosts("b", 3)
		cluster.Bootstrap()
		random := rand.New(rand.NewPCG(seed, 0))
		for range 150 {
			switch host := cluster.Hosts[random.IntN(len(cluster.Hosts))]; random.IntN(8) {
			case 0, 1:
				setRetiring(random.IntN(3) > 0, host)
			case 2:
				host.ReleaseAll()
			case 3:
				cluster.Isolate(host)
			case 4:
				cluster.Heal()
			case 5:
				host.Crash()
				host.Start()
			default:
				for range 5 {
					host.AllocateNext()
				}
			}
			cluster.RunFor(time.Duration(random.Int64N(int64(time.Second))))
		}
		cluster.Heal()
		cluster.RunFor(time.Minute)
		setRetiring(true, cluster.Hosts[0])
		cluster.RequireFullAllocation(cluster.Hosts[0])
	}
}
