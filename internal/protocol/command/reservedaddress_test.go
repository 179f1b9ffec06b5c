package command_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/simulator"
)

// reinstallBesideReservedAddress has wiped lose its state while its container has a reserved address.
func reinstallBesideReservedAddress(t *testing.T, cluster *simulator.Cluster, wiped *simulator.Host) (previousID hostid.ID, successor *simulator.Host, offset block.Offset) {
	offset, previousID = wiped.Allocate("database").Wait().Result, wiped.ID()
	reservation := block.Reservation{Prefix: netip.PrefixFrom(cluster.Block.ToAddress(offset), 32)}
	require.NoError(t, wiped.ChangePlan(block.Change{Reserved: &reservation}).Wait().Err)
	wiped.Config.Site = "a"
	successor = wiped.Reinstall()
	successor.Kernel.Configured.Add(offset)
	cluster.RunFor(time.Minute)
	return previousID, successor, offset
}

// N645: the guard skipped every reserved address.
func TestReclaimRefusesBesideAReservedAddressOfTheSuccessor(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, router := sites[0][0], sites[0][1]
	previousID, successor, offset := reinstallBesideReservedAddress(t, cluster, sites[0][4])
	requireRefusal(t, operator.Reclaim(true, previousID).Wait().Err, advice.CauseAddressConfigured, cluster.Block.ToAddress(offset).String())

	// Neither the host's own interface nor another host's container had the lost allocation.
	successor.Kernel.Configured.Remove(offset)
	successor.Kernel.HostAddresses.Add(offset)
	router.Kernel.Configured.Add(offset)
	require.NoError(t, operator.Reclaim(true, previousID).Wait().Err)
}

func TestRecoverRefusesBesideAReservedAddressOfTheSuccessor(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	_, successor, offset := reinstallBesideReservedAddress(t, cluster, sites[1][2])
	simulator.DestroyHosts(sites[1][:2]...)
	cluster.RunFor(time.Minute)
	require.ErrorContains(t, sites[0][0].Recover().Wait().Err, "have reserved addresses")
	successor.Kernel.Configured.Remove(offset)
	require.NoError(t, sites[0][0].Recover().Wait().Err)
}
