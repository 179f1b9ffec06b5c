package cluster_test

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/savedstate"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// ageDisk makes the last use of a stopped host's disk an hour ago.
func (f *fixture) ageDisk(host *cluster.Host) {
	path := filepath.Join(host.DataDirectory, savedstate.LastAliveFileName)
	require.NoError(f.t, os.WriteFile(path, nil, 0o600))
	require.NoError(f.t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
}

func (f *fixture) getClusterID(host *cluster.Host) string {
	output, err := host.RunCommand(f.newContext(), "init", "--json")
	require.NoError(f.t, err)
	_, id, _ := strings.Cut(strings.ReplaceAll(output, " ", ""), `"cluster_id":"`)
	return id[:16]
}

// startClusterWithOneSeed makes a1 the only seed.
func startClusterWithOneSeed(t *testing.T) (*fixture, *cluster.Host) {
	f := newFixture(t, 4)
	seed := f.FindHost("a1")
	for _, host := range f.Hosts() {
		host.Flags["join"] = seed.Advertise.String()
		require.NoError(t, host.Start(f.newContext()))
	}
	return f.foundCluster(), seed
}

func TestReinstalledSeedRejoinsAndInitFoundsNothing(t *testing.T) {
	t.Parallel()
	for name, isReclaimed := range map[string]bool{"while it is a member": false, "after its reclaim": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, seed := startClusterWithOneSeed(t)
			member := f.FindHost("a2")
			expected := f.getClusterID(member)
			f.startContainers(member, 30)
			require.NoError(t, seed.EraseState())
			if isReclaimed {
				f.waitUntil(func(t *assert.CollectT) {
					_, err := member.RunCommand(f.t.Context(), "reclaim", seed.Identities()[0], "--destroyed")
					require.NoError(t, err)
				})
				f.waitForReclaim(member, seed)
			}
			require.NoError(t, seed.Start(f.newContext()))
			require.Equal(t, expected, f.getClusterID(seed))
			require.NoError(t, seed.WaitUntilServing(f.newContext()))
			f.exhaustSpace(seed)
		})
	}
}

func TestSeedWithClusterIDFoundsNothingWhileCutOff(t *testing.T) {
	t.Parallel()
	f, seed := startClusterWithOneSeed(t)
	seed.Flags["cluster-id"] = f.getClusterID(seed)
	require.NoError(t, seed.EraseState())
	f.isolateHosts(seed.Name)
	require.NoError(t, seed.Start(f.newContext()))
	_, err := seed.RunCommand(f.newContext(), "init")
	require.ErrorContains(t, err, "never founds")
	require.NotContains(t, f.getStatus(seed).Explanation, "ringlet init")
	require.NoError(t, f.Heal())
	require.NoError(t, seed.WaitUntilServing(f.newContext()))

	seed.Flags["cluster-id"] = "0123456789abcdef"
	require.ErrorContains(t, seed.Start(f.newContext()), "but --cluster-id is")
}

func TestSecondClusterOnTheBlockFailsCheck(t *testing.T) {
	t.Parallel()
	f, seed := startClusterWithOneSeed(t)
	require.NoError(t, seed.EraseState())
	f.isolateHosts(seed.Name)
	require.NoError(t, seed.Start(f.newContext()))
	_, err := seed.RunCommand(f.newContext(), "init", "--without-token")
	require.NoError(t, err)
	foreignID := f.getClusterID(seed)
	var violation error
	if foreignID != f.getClusterID(f.FindHost("a2")) {
		violation = errors.New("two clusters own the block")
	}
	knownbug.ExpectFailure(t, "K8", violation, "two clusters own the block")
	require.NoError(t, f.Heal())
	f.waitForOutput(seed, "like this cluster, "+foreignID, "status")
	// Only the members that dial the seed meet its cluster, but the check of any member asks them.
	f.waitUntil(func(t *assert.CollectT) {
		var statuses []string
		for _, host := range f.listRunningHosts() {
			status, _ := host.RunCommand(f.t.Context(), "status")
			statuses = append(statuses, status)
		}
		require.Contains(t, strings.Join(statuses, ""), "belongs to cluster "+foreignID+", which allocates")
	})
	for _, host := range []*cluster.Host{seed, f.FindHost("a2")} {
		f.waitForOutput(host, "exit status 1", "check")
	}
}

func TestInitWithoutSeedsNeedsStandalone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	host := f.FindHost("a1")
	host.Flags["join"], host.Flags["listen"] = "", "0.0.0.0:0"
	require.NoError(t, host.Start(f.newContext()))
	_, err := host.RunCommand(f.newContext(), "init")
	require.ErrorContains(t, err, "--standalone")
	_, err = host.RunCommand(f.newContext(), "init", "--standalone")
	require.NoError(t, err)
	f.startContainers(host, 1)
}

func TestHostWhoseAddressIsInTheBlockIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	inside := f.FindHost("a3")
	original := inside.Flags["advertise"]
	inside.Flags["advertise"] = "10.32.0.9:" + strconv.Itoa(int(inside.Advertise.Port()))
	require.NoError(t, inside.Start(f.newContext()))
	_, err := inside.RunCommand(f.newContext(), "init")
	require.ErrorContains(t, err, `10.32.0.9, the address of host "a3"`)
	inside.Flags["advertise"] = original
	require.NoError(t, inside.Start(f.newContext()))
	f.foundCluster()

	joiner := f.addHost("a4")
	joiner.Flags["advertise"] = "10.32.0.9:6790"
	require.NoError(t, joiner.Start(f.newContext()))
	f.waitForOutput(joiner, `10.32.0.9, the address of host "a4"`, "status")
	require.Equal(t, "joining", f.getStatus(joiner).State)
}

func TestCloneOfRunningHostJoinsAsNewHost(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4)
	original, clone := f.FindHost("a4"), f.addHost("a5")
	f.startContainers(original, 5)
	expected := f.getStatus(original).HostID
	f.installImage(clone, f.captureImage(original))
	f.startContainers(original, 5)
	f.startServing(clone)
	require.NotEqual(t, expected, f.getStatus(clone).HostID)
	f.startContainers(clone, 10)
	f.startContainers(original, 10)
	require.Equal(t, []string{expected}, original.Identities())
	f.requireAllocationsKept(original)
	f.requireWholeBlockUsable(clone)
}

// restoreOutdatedImage returns a stopped, isolated host whose image owns addresses that containers elsewhere hold.
func restoreOutdatedImage(t *testing.T) (*fixture, *cluster.Host) {
	f := startCluster(t, 3)
	host := f.FindHost("a3")
	image := f.captureImage(host)
	f.requireWholeBlockUsable(f.FindHost("a1"))
	f.isolateHosts(host.Name)
	f.installImage(host, image)
	return f, host
}

func TestRestoredImageWaitsForItsNetwork(t *testing.T) {
	t.Parallel()
	f, host := restoreOutdatedImage(t)
	require.NoError(t, host.Start(f.newContext()))
	healed := make(chan error)
	time.AfterFunc(1500*time.Millisecond, func() { healed <- f.Heal() })
	for range 5 {
		f.startContainer(host, netip.Addr{})
	}
	require.NoError(t, <-healed)
	require.NoError(t, host.WaitUntilServing(f.newContext()))
	f.exhaustSpace(host)
}

func TestOldImageAllocatesNothingWhileCutOff(t *testing.T) {
	t.Parallel()
	f, host := restoreOutdatedImage(t)
	f.ageDisk(host)
	for range 2 {
		require.NoError(t, host.Reboot(f.newContext()))
		f.waitForOutput(host, "confirm-state", "status")
		require.Equal(t, localapi.NotReady, f.startContainer(host, netip.Addr{}).Outcome)
	}
	require.NoError(t, f.Heal())
	require.NoError(t, host.WaitUntilServing(f.newContext()))
	require.Len(t, host.Identities(), 2)
}

func TestOperatorConfirmsStateAfterLongDowntime(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	host := f.FindHost("a3")
	f.startContainers(host, 5)
	f.isolateHosts(host.Name)
	require.NoError(t, host.Kill())
	f.ageDisk(host)
	require.NoError(t, host.Reboot(f.newContext()))
	f.waitForOutput(host, "confirm-state", "status")
	_, err := host.RunCommand(f.newContext(), "confirm-state")
	require.NoError(t, err)
	f.requireAllocationsKept(host)
	f.startContainers(host, 5)

	// The host has been allocating, so the next downtime is short.
	f.waitUntil(func(t *assert.CollectT) {
		info, err := os.Stat(filepath.Join(host.DataDirectory, savedstate.LastAliveFileName))
		require.NoError(t, err)
		require.Less(t, time.Since(info.ModTime()), waitTimeout*2)
	})
	require.NoError(t, host.Reboot(f.newContext()))
	require.NoError(t, host.WaitUntilServing(f.newContext()))
}

func TestFleetServesAfterLongPowerLoss(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 2, 2, 1)
	for _, host := range f.Hosts() {
		f.startContainers(host, 5)
	}
	for _, host := range f.Hosts() {
		require.NoError(t, host.Kill())
		f.ageDisk(host)
	}
	for _, host := range f.Hosts() {
		require.NoError(t, host.Reboot(f.newContext()))
	}
	for _, host := range f.Hosts() {
		require.NoError(t, host.WaitUntilServing(f.newContext()))
		f.requireAllocationsKept(host)
	}
	f.requireWholeBlockUsable(f.FindHost("c1"))
}
