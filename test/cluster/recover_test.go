package cluster_test

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/localapi"
)

// machineInventory is a directory with one file per machine.
type machineInventory struct {
	t         *testing.T
	directory string
}

func newMachineInventory(t *testing.T, hosts []*cluster.Host) machineInventory {
	inventory := machineInventory{t, t.TempDir()}
	for _, host := range hosts {
		inventory.addMachine(host.Name)
	}
	return inventory
}

func (i machineInventory) addMachine(name string) {
	require.NoError(i.t, os.WriteFile(filepath.Join(i.directory, name), nil, 0o600))
}

func (i machineInventory) removeMachines(names ...string) {
	for _, name := range names {
		require.NoError(i.t, os.Remove(filepath.Join(i.directory, name)))
	}
}

func (i machineInventory) buildRecoverCommand(flags ...string) []string {
	return append([]string{"recover", "--inventory-command", fmt.Sprintf("ls '%s'", i.directory)}, flags...)
}

func (f *fixture) destroyMachines(inventory machineInventory, names ...string) {
	for _, name := range names {
		f.destroyHost(f.FindHost(name))
	}
	inventory.removeMachines(names...)
}

// restartContainersUntil starts and stops one container after another on host, and requires that none is refused.
func (f *fixture) restartContainersUntil(ctx context.Context, host *cluster.Host) {
	for ; ctx.Err() == nil && !f.t.Failed(); time.Sleep(10 * time.Millisecond) {
		reply := f.startContainer(host, netip.Addr{})
		assert.Equal(f.t, localapi.OK, reply.Outcome, "%s: %s", host.Name, reply.Message)
		f.mutex.Lock()
		id := f.holders[reply.Address].id
		delete(f.holders, reply.Address)
		f.mutex.Unlock()
		assert.Equal(f.t, localapi.OK, host.Release(id).Outcome)
	}
}

func TestLostSiteReturnsItsSpaceWhileOtherHostsLeaveAndJoin(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4, 4, 5)
	inventory := newMachineInventory(t, f.Hosts())
	operator, inRepair, survivors := f.FindHost("a1"), f.FindHost("a4"), []*cluster.Host{f.FindHost("c1"), f.FindHost("c2")}
	for _, host := range f.Hosts() {
		f.startContainers(host, 5)
	}
	require.NoError(t, inRepair.Kill())
	f.destroyMachines(inventory, "c3", "c4", "c5")
	assert.Regexp(t, `Sites without a quorum.*\n +site c`, f.requireCheckExitCode(operator, 1))

	var load sync.WaitGroup
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer load.Wait()
	defer stopLoad()
	for _, survivor := range survivors {
		load.Go(func() { f.restartContainersUntil(loadContext, survivor) })
	}
	// The pauses between replacements grow, because a step needs a moment without a joining host.
	newestNumber := 4
	runDuringChurn := func(arguments []string) (output string, err error) {
		commandContext, finishCommand := context.WithCancel(f.newContext())
		var command sync.WaitGroup
		command.Go(func() {
			defer finishCommand()
			output, err = operator.RunCommand(commandContext, arguments...)
		})
		for commandContext.Err() == nil {
			leaver := f.FindHost(fmt.Sprint("b", newestNumber))
			newestNumber++
			joiner := f.addHost(fmt.Sprint("b", newestNumber))
			inventory.addMachine(joiner.Name)
			f.startServing(joiner)
			f.mutex.Lock()
			f.releaseContainers(leaver)
			f.mutex.Unlock()
			require.NoError(t, leaver.Leave(f.newContext()))
			inventory.removeMachines(leaver.Name)
			select {
			case <-commandContext.Done():
			case <-time.After(time.Duration(newestNumber) * time.Second / 2):
			}
		}
		command.Wait()
		return output, err
	}

	output, err := runDuringChurn(inventory.buildRecoverCommand("--timeout", "8s"))
	require.ErrorContains(t, err, "exit status 2", output)
	f.waitForOutput(operator, "exit status 2", inventory.buildRecoverCommand("--timeout", "0s")...)
	f.waitForOutput(operator, "site a  a4", inventory.buildRecoverCommand("--timeout", "0s")...)
	f.waitForStatusText(operator, "its space is locked")
	require.NotEmpty(t, listOwnedRanges(t, operator, f.FindHost("c3")))
	assert.Contains(t, f.mustRun(survivors[0], "routes"), "/")

	f.startServing(inRepair)
	output, err = runDuringChurn(inventory.buildRecoverCommand())
	require.NoError(t, err, output)
	require.Empty(t, listOwnedRanges(t, operator, f.FindHost("c3")))
	stopLoad()
	load.Wait()

	f.requireWholeBlockUsable(f.startServing(f.addHost("c6")))
	for _, host := range append(survivors, inRepair) {
		f.requireAllocationsKept(host)
	}
	f.mustRun(operator, "check")
}

// The inventory wrongly omits a site that is only cut off, and both sides then add a block.
func TestFalseRecoveryWithForkedPlansRaisesTheConflictAlarm(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 4, 3)
	omitted, operator := f.FindHost("a1"), f.FindHost("b1")
	f.isolateHosts("a")
	duplicate := omitted.ClaimAddress("first-holder", netip.Addr{}).Address
	inventory := newMachineInventory(t, f.Hosts())
	inventory.removeMachines("a1", "a2", "a3", "a4")
	assert.Contains(t, f.mustRun(operator, inventory.buildRecoverCommand()...), "Site b decides changes")
	requireClaim := func(host *cluster.Host, id string, address netip.Addr) {
		f.waitUntil(func(t *assert.CollectT) { require.Equal(t, localapi.OK, host.ClaimAddress(id, address).Outcome) })
	}
	requireClaim(operator, "second-holder", duplicate)
	f.waitForOutput(omitted, "address plan has the change", "block", "add", "10.48.0.0/24", "--skip-silent")
	requireClaim(omitted, "in-forked-block", netip.MustParseAddr("10.48.0.9"))
	f.mustRun(operator, "block", "add", "10.49.0.0/24")

	require.NoError(t, f.Heal())
	f.waitForStatusText(omitted, `(?s)first-holder.*the address plans conflict`)
	f.waitForOutput(operator, "Hosts with conflict alarms", "check")
	f.requireCheckExitCode(omitted, 1)
	assert.NotEqual(t, localapi.OK, omitted.ClaimAddress("after-the-heal", netip.Addr{}).Outcome)

	// Without its container in the forked block, the host merges, and the check names the duplicate.
	require.Equal(t, localapi.OK, omitted.Release("in-forked-block").Outcome)
	f.waitForOutput(omitted, "10.49.0.0/24", "block", "list")
	f.waitForOutput(operator, "DUPLICATES", "check")
	require.NoError(t, omitted.Kill())
	f.startServing(omitted)
	assert.NotContains(t, f.mustRun(omitted, "block", "list"), "10.48.0.0/24")
}

// A later release makes no promise, so the second release's `recover` fails and leaves the lost site frozen on the other hosts.
func TestRecoverClosesASiteThatTheReleasedDaemonsHaveFrozen(t *testing.T) {
	t.Parallel()
	f := startClusterOfRelease(t, prerequisite.SecondRelease, 3, 3)
	operator, survivor, inventory := f.FindHost("a1"), f.FindHost("b1"), newMachineInventory(t, f.Hosts())
	f.startContainers(survivor, 5)
	f.restartWithRelease(prerequisite.FourthRelease, f.FindHost("a3"))
	f.restartWithRelease(prerequisite.SecondRelease)
	for _, name := range []string{"b2", "b3"} {
		require.NoError(t, f.FindHost(name).Kill())
	}
	var command sync.WaitGroup
	commandContext, interruptCommand := context.WithCancel(t.Context())
	command.Go(func() {
		_, err := operator.RunCommand(commandContext, "recover", "--no-unknown-daemons", "--destroyed", "b2,b3")
		assert.Error(t, err)
	})
	f.waitForStatusText(survivor, "until its recovery finishes")
	interruptCommand()
	command.Wait()

	// All voters of site b run again, so only the stored freeze makes it lost.
	for _, host := range f.Hosts() {
		f.upgradeHost(host)
	}
	f.waitForStatusText(survivor, "a recovery of an earlier release did not finish")
	f.waitForAgreement()
	assert.Contains(t, f.mustRun(operator, inventory.buildRecoverCommand()...), "Site b had lost its quorum")
	f.requireWholeBlockUsable(operator)
	f.requireAllocationsKept(survivor)
}
