package cluster_test

import (
	"encoding/json"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

func (f *fixture) mustRun(host *cluster.Host, arguments ...string) string {
	output, err := host.RunCommand(f.newContext(), arguments...)
	require.NoError(f.t, err)
	return output
}

func (f *fixture) waitForStatusText(host *cluster.Host, pattern string) {
	f.waitUntil(func(t *assert.CollectT) {
		output, _ := host.RunCommand(f.t.Context(), "status")
		require.Regexp(t, pattern, output)
	})
}

func (f *fixture) requireCheckExitCode(host *cluster.Host, expected int) string {
	output, err := host.RunCommand(f.newContext(), "check")
	var exit *exec.ExitError
	require.ErrorAs(f.t, err, &exit)
	assert.Equal(f.t, expected, exit.ExitCode(), output)
	return output
}

// foundWithShippedHook restarts every daemon with `ringlet fence-hook` and founds the
// cluster. It returns a function that replaces the list of destroyed machines.
func (f *fixture) foundWithShippedHook() (reportMachines func(list string)) {
	hook := filepath.Join(f.t.TempDir(), "hook")
	require.NoError(f.t, os.Symlink(filepath.Join(os.Getenv(binaryDirectoryVariable), "ringlet"), hook+".ringlet"))
	require.NoError(f.t, os.WriteFile(hook, []byte("#!/bin/sh\nexec \"$0.ringlet\" fence-hook \"$0.list\"\n"), 0o700))
	reportMachines = func(list string) { require.NoError(f.t, os.WriteFile(hook+".list", []byte(list), 0o600)) }
	reportMachines("")
	for _, host := range f.Hosts() {
		host.Flags["fence-hook"] = hook
		require.NoError(f.t, host.Start(f.newContext()))
	}
	f.foundCluster()
	return reportMachines
}

func (f *fixture) waitForHookStatus(host *cluster.Host, expected string) {
	f.waitUntil(func(t *assert.CollectT) {
		var list api.MemberList
		output, _ := host.RunCommand(f.t.Context(), "members", "--json")
		require.NoError(t, json.Unmarshal([]byte(output), &list))
		require.True(t, slices.ContainsFunc(list.Members, func(member api.Member) bool { return member.Name == host.Name && member.FenceHook == expected }), output)
	})
}

// A machine is reported as destroyed and reclaimed. It is reinstalled with the same machine ID, and later cut off.
func TestReinstalledMachineIsNotReclaimed(t *testing.T) {
	// The hook is not asked about a member with a former member's ID. So a report becomes
	// void only if a call happens to precede the round that adds the member.
	checkListedMachineIsNotReclaimed(t, "reused", (*fixture).waitForActiveMember)
}

func TestRunningMachineThatTheHookReportsIsNotReclaimed(t *testing.T) {
	checkListedMachineIsNotReclaimed(t, "unused", func(f *fixture, observer, _ *cluster.Host) {
		f.waitForStatusText(observer, `reports about them are void: "a6"`)
	})
}

// checkListedMachineIsNotReclaimed adds a host whose machineID the hook reports as destroyed, and cuts it off after waitForDetection.
func checkListedMachineIsNotReclaimed(t *testing.T, machineID string, waitForDetection func(f *fixture, observer, host *cluster.Host)) {
	t.Parallel()
	f := newFixture(t, 5)
	observer, wiped := f.FindHost("a1"), f.FindHost("a5")
	wiped.Flags["machine-id"] = "reused"
	reportMachines := f.foundWithShippedHook()
	f.waitForHookStatus(wiped, "verified")
	f.destroyHost(wiped)
	reportMachines("reused\nunused\n")
	f.waitForReclaim(observer, wiped)

	reinstalled := f.addHost("a6")
	reinstalled.Flags["machine-id"], reinstalled.Flags["fence-hook"] = machineID, wiped.Flags["fence-hook"]
	f.startContainers(f.startServing(reinstalled), 10)
	waitForDetection(f, observer, reinstalled)
	f.isolateHosts(reinstalled.Name)
	f.waitForStatusText(observer, `a6 .*: suspended(?s:.*)the fence hook is not asked`)
	f.exhaustSpace(observer)
	require.NoError(t, f.Heal())
	f.requireWholeBlockUsable(observer)
	require.Len(t, reinstalled.Identities(), 1)
}

// Two hosts share a machine ID. One is destroyed and listed in the inventory, and the daemon of the other is stopped.
func TestSharedMachineIDFencesNoHost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	observer, destroyed, stopped, control := f.FindHost("a1"), f.FindHost("a5"), f.FindHost("a6"), f.FindHost("a7")
	destroyed.Flags["machine-id"], stopped.Flags["machine-id"], control.Flags["machine-id"] = "listed-image", "listed-image", "listed-unique"
	reportMachines := f.foundWithShippedHook()
	f.waitForHookStatus(control, "verified")
	f.startContainers(stopped, 10)
	require.NoError(t, stopped.Kill())
	f.destroyHost(destroyed)
	f.destroyHost(control)
	reportMachines("listed-image\nlisted-unique\n")
	// The hook has answered for all three once it has fenced the host whose ID is unique.
	f.waitForStatusText(observer, `a7 .*: fenced|^a1(?s:.*)Cluster +\w+, [45] hosts`)
	status := f.mustRun(observer, "status")
	require.Regexp(t, `a6 .*: suspended`, status)
	require.Contains(t, status, `the machine ID "listed-image" is shared`)

	f.mustRun(observer, "reclaim", destroyed.Identities()[0], "--destroyed")
	f.startServing(stopped)
	f.requireWholeBlockUsable(observer)
	f.requireAllocationsKept(stopped)
	require.Len(t, stopped.Identities(), 1)
}

// An operator declares a running host destroyed whose disk takes no more writes.
func TestHostWithAFullDiskIsNotReclaimed(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4, 3)
	failed := f.FindHost("a4")
	limitFileSize := func(byteCount uint64) {
		require.NoError(t, unix.Prlimit(failed.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: byteCount, Max: unix.RLIM_INFINITY}, nil))
	}
	f.startContainers(failed, 10)
	limitFileSize(1)
	f.requireRefusedReclaim(failed, f.FindHost("b1"), func() { limitFileSize(unix.RLIM_INFINITY) })
}

func TestHostWithAFrozenDiskIsNotReclaimed(t *testing.T) {
	t.Parallel()
	f, failed, disk := startClusterWithLoopDisk(t)
	f.startContainers(failed, 10)
	f.requireRefusedReclaim(failed, f.FindHost("a2"), disk.FreezeWrites())
}

// requireRefusedReclaim declares failed, which is a4, destroyed on a1 and on remote, and then repairs its disk.
func (f *fixture) requireRefusedReclaim(failed, remote *cluster.Host, repairDisk func()) {
	t, peer := f.t, f.FindHost("a1")
	require.NotEqual(t, localapi.OK, f.startContainer(failed, netip.Addr{}).Outcome)
	// The round for a new host makes the failed host log an answer, which holds up all of its frames.
	f.startServing(f.addHost("a5"))
	f.waitForStatusText(peer, `a4 .*: suspended`)
	for _, operator := range []*cluster.Host{peer, remote} {
		_, err := operator.RunCommand(f.newContext(), "reclaim", failed.Identities()[0], "--destroyed")
		require.ErrorContains(t, err, "alive")
		f.waitForStatusText(operator, "storage failed")
		require.NotContains(t, f.mustRun(operator, "status"), "--destroyed")
	}
	status, _ := failed.RunCommand(f.newContext(), "status")
	require.Contains(t, status, "STORAGE FAILED")
	require.NotRegexp(t, "Unreachable|ringlet reclaim|ringlet recover|check the network", status)

	repairDisk()
	f.requireWholeBlockUsable(remote)
	require.Len(t, failed.Identities(), 1)
}

// The only host of a site leaves, and the voters that the site has borrowed are destroyed together.
func TestHostJoinsASiteWithoutMembersOrVoters(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3, 1)
	require.NoError(t, f.FindHost("b1").Leave(f.newContext()))
	f.waitForReclaim(f.FindHost("a1"), f.FindHost("b1"))
	// Site b keeps the three voters that it has borrowed, while site a grows to seven.
	for _, name := range []string{"a4", "a5", "a6", "a7"} {
		f.startServing(f.addHost(name))
	}
	observer := f.FindHost("a1")
	f.waitUntil(func(t *assert.CollectT) {
		output, _ := observer.RunCommand(f.t.Context(), "members", "--json")
		require.Len(t, regexp.MustCompile(`"voter": ?true`).FindAllString(output, -1), 7)
	})
	lost := []*cluster.Host{f.FindHost("a2"), f.FindHost("a3")}
	for _, host := range lost {
		require.NoError(t, host.Pause())
	}
	for _, host := range lost {
		f.destroyHost(host)
	}
	for _, host := range lost {
		f.waitForReclaim(observer, host)
	}
	assert.Contains(t, f.mustRun(observer, "status"), `of site "b"`)
	if output, err := observer.RunCommand(f.newContext(), "check"); assert.ErrorContains(t, err, "exit status 1") {
		assert.Regexp(t, `Sites without a quorum.*\n +site b`, output)
	}

	f.requireWholeBlockUsable(f.startServing(f.addHost("b2")))
	f.waitUntil(func(t *assert.CollectT) {
		_, err := observer.RunCommand(f.t.Context(), "check")
		require.NoError(t, err)
	})
}
