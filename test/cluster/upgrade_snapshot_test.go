package cluster_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/testbed/cluster"
)

// startUpgradedCluster returns three upgraded hosts, and an image of a3 with the executable of the latest release,
// which takes its peers' refusal for silence.
func startUpgradedCluster(t *testing.T) (f *fixture, image diskImage) {
	f = startReleasedCluster(t, 3)
	image = f.captureImage(f.FindHost("a3"))
	for _, host := range f.Hosts() {
		f.upgradeHost(host)
	}
	f.waitForAgreement()
	return f, image
}

func (f *fixture) bootReleasedImage(host *cluster.Host, image diskImage) {
	f.installImage(host, image)
	host.RollBack()
	require.NoError(f.t, host.Start(f.newContext()))
}

func TestImageFromBeforeTheUpgradeIsSetAsideAfterTheRaise(t *testing.T) {
	t.Parallel()
	f, image := startUpgradedCluster(t)
	peer, restored := f.FindHost("a1"), f.FindHost("a3")
	f.waitForOutput(peer, "The cluster version is 6", "cluster-version", "raise")
	f.requireWholeBlockUsable(peer)

	f.bootReleasedImage(restored, image)
	for ctx := f.newContext(); ; time.Sleep(time.Millisecond) {
		status, err := restored.GetStatus()
		require.False(t, status.IsServing(), "the image serves as %s", status.HostID)
		if err == nil && status.State == "waiting" && status.HostID == "" {
			break
		}
		require.NoError(t, ctx.Err(), "the image is not set aside: status %+v, error %v", status, err)
	}
	archives, err := filepath.Glob(filepath.Join(restored.DataDirectory, "set-aside-*-stale"))
	require.NoError(t, err)
	require.Len(t, archives, 1)
	require.NoError(t, restored.Kill())
}

// The peers cannot tell this image from the intact disk of a host that was rolled back before the raise.
func TestImageOfAHostThatHasMissedTheRaiseDoesNotServe(t *testing.T) {
	t.Parallel()
	f, image := startUpgradedCluster(t)
	peer, restored := f.FindHost("a1"), f.FindHost("a3")
	f.requireWholeBlockUsable(peer)
	require.NoError(t, restored.Kill())
	f.waitForOutput(peer, "The cluster version is 6", "cluster-version", "raise")
	f.waitForOutput(f.FindHost("a2"), "The cluster version is 6", "cluster-version")

	f.bootReleasedImage(restored, image)
	var violation error
	if restored.WaitUntilServing(f.newContext()) == nil {
		violation = fmt.Errorf("%s serves, although containers on %s have every address", restored.Name, peer.Name)
	}
	require.NoError(t, restored.Kill())
	knownbug.ExpectFailure(t, "N478", violation, "serves, although")
}
