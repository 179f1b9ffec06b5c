package verification_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestImageIsStaleIfThePeersLosePowerSoonAfterItsLastAllocation(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	restored, image := hosts[2], hosts[2].Disk.CopyImage()
	require.NoError(t, restored.Allocate("forgotten").Wait().Err)
	node := restored.Node.Peer().Node
	require.True(t, cluster.RunUntil(time.Second, func() bool {
		return restored.Node.ChangeCounts.GetCount(node) == hosts[0].Node.ChangeCounts.GetCount(node)
	}))
	for _, host := range hosts {
		host.CutPower()
	}
	hosts[0].Start()
	hosts[1].Start()
	restored.RestoreOldDisk(image)
	var violation error
	if cluster.RunUntil(time.Minute, restored.IsServing) {
		violation = errors.New("the image serves, although it lacks an allocation that its peers had counted")
	}
	knownbug.ExpectFailure(t, "N231", violation)
}
