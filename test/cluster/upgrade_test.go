package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/cluster"
)

func getReleasedExecutable(t *testing.T) string {
	return prerequisite.BuildReleasedExecutable(t, os.Getenv(binaryDirectoryVariable))
}

func getThirdReleaseExecutable(t *testing.T) string {
	return prerequisite.BuildThirdReleaseExecutable(t, os.Getenv(binaryDirectoryVariable))
}

// runForEachRelease runs test, in parallel, with the executable of each release from which a fleet can upgrade.
func runForEachRelease(t *testing.T, test func(t *testing.T, executablePath string)) {
	t.Parallel()
	for commit, getExecutable := range map[string]func(*testing.T) string{"cc51cfe": getReleasedExecutable, "a80d4a5": getThirdReleaseExecutable} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, getExecutable(t))
		})
	}
}

// startClusterWithExecutable is startCluster with executablePath on every host.
func startClusterWithExecutable(t *testing.T, executablePath string, siteSizes ...int) *fixture {
	config := newConfig(t, siteSizes...)
	config.OldRingletPath = executablePath
	return startDaemons(t, config).foundCluster()
}

func startReleasedCluster(t *testing.T, siteSizes ...int) *fixture {
	return startClusterWithExecutable(t, getReleasedExecutable(t), siteSizes...)
}

func startThirdReleaseCluster(t *testing.T, siteSizes ...int) *fixture {
	return startClusterWithExecutable(t, getThirdReleaseExecutable(t), siteSizes...)
}

// startReleasedClusterAtVersion1 is startReleasedCluster for a fleet that the first
// release founded, and whose cluster version was never raised.
func startReleasedClusterAtVersion1(t *testing.T, siteSizes ...int) *fixture {
	config := newConfig(t, siteSizes...)
	config.OldRingletPath = filepath.Join(t.TempDir(), "ringlet")
	firstPath, releasedPath := prerequisite.BuildFirstReleaseExecutable(t, os.Getenv(binaryDirectoryVariable)), getReleasedExecutable(t)
	require.NoError(t, os.Symlink(firstPath, config.OldRingletPath))
	f := startDaemons(t, config).foundCluster()
	require.NoError(t, os.Remove(config.OldRingletPath))
	require.NoError(t, os.Symlink(releasedPath, config.OldRingletPath))
	for _, host := range f.Hosts() {
		f.startServing(host)
	}
	return f
}

func (f *fixture) upgradeHost(host *cluster.Host) {
	host.Upgrade()
	f.startServing(host)
}

func TestFleetUpgradesHostByHostUnderLoad(t *testing.T) { runForEachRelease(t, testUpgradeUnderLoad) }

func testUpgradeUnderLoad(t *testing.T, executablePath string) {
	report := requireCleanReport(t, newCommand(t, t.TempDir(), `ringlet-testbed bench upgrade --json --network proxy --work-dir work
		--hosts 12 --addresses-per-host 85 --fill 0.8 --start-host-share 0.25 --start-host-interval 2s --starts-per-minute 400000
		--warm-up-per-second 60000 --rest-time 1s --duration 20s --upgrade-duration 14s --split-duration 3s --burst-duration 0s
		--departures-per-hour 0 --old-ringlet `+executablePath))
	require.Equal(t, 12, report.OpCounts["upgrade"])
	require.Equal(t, 1, report.OpCounts["command"])
}

func TestMixedVersionsGrantSpaceToEachOther(t *testing.T) {
	t.Parallel()
	for _, direction := range []struct {
		name, recipient string
		startCluster    func(*testing.T, ...int) *fixture
	}{
		{"to an upgraded host", "a1", startReleasedCluster},
		{"to an old host", "a2", startReleasedCluster},
		{"to an upgraded host at cluster version 1", "a1", startReleasedClusterAtVersion1},
		{"to an old host at cluster version 1", "a2", startReleasedClusterAtVersion1},
		{"to an upgraded host at cluster version 3", "a1", startThirdReleaseCluster},
		{"to an old host at cluster version 3", "a2", startThirdReleaseCluster},
	} {
		t.Run(direction.name, func(t *testing.T) {
			t.Parallel()
			f := direction.startCluster(t, 3, 3, 1)
			for _, name := range []string{"a1", "a3", "b2", "c1"} {
				f.upgradeHost(f.FindHost(name))
			}
			f.waitForAgreement()
			f.startContainers(f.FindHost(direction.recipient), usableAddressCount)
		})
	}
}

// Old daemons decide and relay epochs that hold the answers of the upgraded hosts' fence hooks.
func TestDestroyedHostsAreReclaimedThroughoutAnUpgrade(t *testing.T) {
	runForEachRelease(t, testReclaimDuringUpgrade)
}

func testReclaimDuringUpgrade(t *testing.T, executablePath string) {
	f := startClusterWithExecutable(t, executablePath, 7)
	hosts := f.Hosts()
	reclaimHost := func(destroyed *cluster.Host) {
		f.destroyHost(destroyed)
		f.waitForReclaim(hosts[0], destroyed)
	}
	f.upgradeHost(hosts[0])
	reclaimHost(hosts[6])
	for _, host := range hosts[1:5] {
		f.upgradeHost(host)
	}
	f.waitForHookStatus(hosts[4], "verified")
	reclaimHost(hosts[4])
	// No old daemon is left to report the last one.
	reclaimHost(hosts[5])
	f.requireWholeBlockUsable(hosts[0])
}

func TestRaisedClusterVersionRefusesAnOlderDaemon(t *testing.T) {
	runForEachRelease(t, testRefusalAfterRaise)
}

func testRefusalAfterRaise(t *testing.T, executablePath string) {
	f := startClusterWithExecutable(t, executablePath, 4)
	upgraded, outdated := f.FindHost("a1"), f.FindHost("a4")
	for _, host := range f.Hosts()[:3] {
		f.upgradeHost(host)
	}
	f.waitForAgreement()
	_, err := upgraded.RunCommand(f.newContext(), "cluster-version", "raise")
	require.ErrorContains(t, err, "a4")
	_, err = upgraded.RunCommand(f.newContext(), "cluster-version", "raise", "--force")
	require.NoError(t, err)

	f.waitForOutput(outdated, "upgrade", "status")
	f.startContainers(outdated, 10)

	f.upgradeHost(outdated)
	f.waitForOutput(outdated, "The cluster version is 4.", "cluster-version")
	f.startContainers(outdated, usableAddressCount-10)
}
