package refill_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// releaseUnreported frees one address on donor, and drops the reports of that change.
func releaseUnreported(cluster *simulator.Cluster, donor *simulator.Host) {
	cluster.RunFor(time.Minute)
	dropMessages(cluster, func(message *simulator.Message) bool {
		return message.From == donor && message.Kind == messaging.KindInventoryReport
	})
	releaseContainers(donor, 1)
	cluster.RunFor(time.Minute)
	cluster.InterceptMessage = nil
}

// No site has a third matchmaker, which N448 requires.
func TestAddressOfALostReportIsFoundInAnotherSite(t *testing.T) {
	for _, siteSizes := range [][]int{{4, 1}, {4, 2}, {4, 1, 1}, {1, 1, 1}} {
		for recipientIndex := range siteSizes[0] {
			t.Run(fmt.Sprint(siteSizes, recipientIndex), func(t *testing.T) {
				runOnFullClusters(t, "10.32.0.0/26", siteSizes, func(t *testing.T, cluster *simulator.Cluster, sites [][]*simulator.Host) {
					releaseUnreported(cluster, sites[1][0])
					require.NoError(t, sites[0][recipientIndex].AllocateNext().Wait().Err)
				})
			})
		}
	}
}

func TestStaleSourceDoesNotPreventTheRepairOfALostReport(t *testing.T) {
	var violation error
	for seed := uint64(0); seed < 64 && violation == nil; seed++ {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/26"}, 5, 2)
		fillEvenly(t, cluster)
		releaseUnreported(cluster, sites[1][0])
		violation = sites[0][4].AllocateNext().Wait().Err
	}
	knownbug.ExpectFailure(t, "N448", violation, "no reachable host has granted one")
}
