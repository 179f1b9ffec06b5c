package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/cluster"
)

func buildExecutable(t *testing.T, commit string) string {
	return prerequisite.BuildExecutable(t, os.Getenv(binaryDirectoryVariable), commit)
}

// startClusterOfRelease is startCluster with the executable of commit on every host.
func startClusterOfRelease(t *testing.T, commit string, siteSizes ...int) *fixture {
	config := newConfig(t, siteSizes...)
	config.OldRingletPath = filepath.Join(t.TempDir(), "ringlet")
	require.NoError(t, os.Symlink(buildExecutable(t, commit), config.OldRingletPath))
	f := startDaemons(t, config).foundCluster()
	f.oldRingletPath = config.OldRingletPath
	return f
}

func startReleasedCluster(t *testing.T, siteSizes ...int) *fixture {
	return startClusterOfRelease(t, prerequisite.LatestRelease, siteSizes...)
}

func startFourthReleaseCluster(t *testing.T, siteSizes ...int) *fixture {
	return startClusterOfRelease(t, prerequisite.FourthRelease, siteSizes...)
}

// restartWithRelease restarts hosts, which upgradeHost has not upgraded, with the executable of commit.
func (f *fixture) restartWithRelease(commit string, hosts ...*cluster.Host) {
	require.NoError(f.t, os.Remove(f.oldRingletPath))
	require.NoError(f.t, os.Symlink(buildExecutable(f.t, commit), f.oldRingletPath))
	for _, host := range hosts {
		f.startServing(host)
	}
}

func startReleasedClusterAtVersion1(t *testing.T, siteSizes ...int) *fixture {
	return startUnraisedCluster(t, prerequisite.FirstRelease, siteSizes...)
}

func startReleasedClusterAtVersion3(t *testing.T, siteSizes ...int) *fixture {
	return startUnraisedCluster(t, prerequisite.ThirdRelease, siteSizes...)
}

// startUnraisedCluster is startReleasedCluster for a fleet that commit has founded, and whose version was never raised.
func startUnraisedCluster(t *testing.T, commit string, siteSizes ...int) *fixture {
	f := startClusterOfRelease(t, commit, siteSizes...)
	if commit == prerequisite.FirstRelease {
		// Only the second release links to daemons of the first.
		f.restartWithRelease(prerequisite.SecondRelease, f.Hosts()...)
	}
	f.restartWithRelease(prerequisite.FourthRelease, f.Hosts()...)
	f.restartWithRelease(prerequisite.LatestRelease, f.Hosts()...)
	return f
}

func (f *fixture) upgradeHost(host *cluster.Host) {
	host.Upgrade()
	f.startServing(host)
}

func TestFleetUpgradesHostByHostUnderLoad(t *testing.T) {
	t.Parallel()
	report := requireCleanReport(t, newCommand(t, t.TempDir(), `ringlet-testbed bench upgrade --json --network proxy --work-dir work
		--hosts 12 --addresses-per-host 85 --fill 0.8 --start-host-share 0.25 --start-host-interval 2s --starts-per-minute 400000
		--warm-up-per-second 60000 --rest-time 1s --duration 20s --upgrade-duration 14s --split-duration 3s --burst-duration 0s
		--departures-per-hour 0 --old-ringlet `+buildExecutable(t, prerequisite.LatestRelease)))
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
		{"to an upgraded host at cluster version 4", "a1", startFourthReleaseCluster},
		{"to an old host at cluster version 4", "a2", startFourthReleaseCluster},
		{"to an upgraded host at cluster version 1", "a1", startReleasedClusterAtVersion1},
		{"to an old host at cluster version 1", "a2", startReleasedClusterAtVersion1},
		{"to an upgraded host at cluster version 3", "a1", startReleasedClusterAtVersion3},
		{"to an old host at cluster version 3", "a2", startReleasedClusterAtVersion3},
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
	t.Parallel()
	f := startReleasedCluster(t, 7)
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
	t.Parallel()
	f := startReleasedCluster(t, 4)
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
	f.waitForOutput(outdated, "The cluster version is 6.", "cluster-version")
	f.startContainers(outdated, usableAddressCount-10)
}

func TestDaemonOfTheThirdReleaseIsRefused(t *testing.T) {
	t.Parallel()
	f := startClusterOfRelease(t, prerequisite.ThirdRelease, 4)
	upgraded, outdated := f.FindHost("a1"), f.FindHost("a4")
	f.startContainers(upgraded, 5)
	for _, host := range f.Hosts()[:3] {
		f.upgradeHost(host)
	}
	// Whichever daemon accepts the link words the refusal.
	const refusal = `the daemon of host "a4" supports only`
	f.waitForOutput(upgraded, refusal, "status")
	f.waitForOutput(outdated, refusal, "status")
	f.waitForOutput(upgraded, "The cluster version is 4.", "cluster-version")
	f.startContainers(outdated, 10)

	f.upgradeHost(outdated)
	f.requireWholeBlockUsable(outdated)
	f.requireAllocationsKept(upgraded)
}

func TestFleetRollsBackBeforeTheRaise(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		startCluster    func(*testing.T, ...int) *fixture
		expectedVersion string
	}{
		"founded at version 5":    {startReleasedCluster, "5"},
		"founded at version 4":    {startFourthReleaseCluster, "4"},
		"migrated from version 1": {startReleasedClusterAtVersion1, "4"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := testCase.startCluster(t, 3, 2)
			for _, host := range f.Hosts() {
				f.upgradeHost(host)
				f.startContainers(host, 5)
			}
			for _, host := range f.Hosts() {
				host.RollBack()
				f.requireAllocationsKept(f.startServing(host))
			}
			f.waitForOutput(f.FindHost("b1"), "The cluster version is "+testCase.expectedVersion+".", "cluster-version")
			f.requireWholeBlockUsable(f.FindHost("b1"))
		})
	}
}
