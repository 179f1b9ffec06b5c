package verification_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

// checkImageAfterFleetPowerLoss cuts every host's power at delay after a peer has received the count of an allocation,
// and returns an error if an image without that allocation then serves.
func checkImageAfterFleetPowerLoss(t *testing.T, delay time.Duration) error {
	cluster, hosts := startCluster(t, 3)
	restored := hosts[2]
	// The peers save this count at once, and so the next as late as they ever do.
	require.NoError(t, restored.Allocate("kept").Wait().Err)
	cluster.RunFor(50 * time.Millisecond)
	image := restored.Disk.CopyImage()
	require.NoError(t, restored.Allocate("forgotten").Wait().Err)
	node := restored.Node.Peer().Node
	require.True(t, cluster.RunUntil(time.Second, func() bool {
		return restored.Node.ChangeCounts.GetCount(node) == hosts[0].Node.ChangeCounts.GetCount(node)
	}))
	cluster.RunFor(delay)
	for _, host := range hosts {
		host.CrashKeeping(0)
		host.CutPower()
	}
	hosts[0].Start()
	hosts[1].Start()
	restored.RestoreOldDisk(image)
	if cluster.RunUntil(time.Minute, restored.IsServing) {
		return errors.New("the image serves, although it lacks an allocation that its peers had counted")
	}
	return nil
}

func TestImageIsStaleIfThePeersLosePowerASecondAfterItsLastAllocation(t *testing.T) {
	require.NoError(t, checkImageAfterFleetPowerLoss(t, 700*time.Millisecond))
}

func TestImageIsStaleIfThePeersLosePowerSoonAfterItsLastAllocation(t *testing.T) {
	knownbug.ExpectFailure(t, "N231", checkImageAfterFleetPowerLoss(t, 0),
		"the image serves, although it lacks an allocation")
}
