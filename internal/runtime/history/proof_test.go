package history

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/container"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/testing/simulator"
)

const staticOffset = 77

func requireClaim(t *testing.T, host *simulator.Host, id string) {
	require.NoError(t, host.ClaimInNamespace(id, staticOffset, 0).Wait().Err)
}

func requireRelease(t *testing.T, host *simulator.Host, id string) {
	require.NoError(t, host.Release(id).Wait().Err)
}

// requireHolders checks for a complete answer that lists expectedIDs.
func (f *fleet) requireHolders(asker *simulator.Host, offset block.Offset, at time.Time, expectedIDs ...string) {
	f.t.Helper()
	history := f.lookUpHolder(asker, offset, at)
	require.True(f.t, history.IsComplete, "%+v", history)
	require.Equal(f.t, expectedIDs, listIDs(history))
}

func (f *fleet) requireGap(asker *simulator.Host, offset block.Offset, at time.Time) {
	f.t.Helper()
	history := f.lookUpHolder(asker, offset, at)
	require.False(f.t, history.IsComplete, "%+v", history)
	require.Empty(f.t, history.Allocations)
}

func TestAllocationThatOutlastsARestartHasNoGap(t *testing.T) {
	for name, interrupt := range map[string]func(*fleet, *simulator.Host){
		"stop":  (*fleet).stopHost,
		"crash": func(_ *fleet, host *simulator.Host) { host.Crash() },
		"power loss without the own records": func(f *fleet, host *simulator.Host) {
			host.CutPower()
			f.getMachine(host).deleteFiles()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, simulator.Options{Seed: 1}, 3)
			host := f.Hosts[0]
			requireClaim(t, host, "web")
			for range 2 {
				f.RunFor(30 * time.Second)
				interrupt(f, host)
				f.RunFor(time.Minute)
				f.startHost(host)
			}
			f.RunFor(30 * time.Second)
			history := f.searchHistory(f.Hosts[1], timeline.Filter{Offset: staticOffset})
			require.True(t, history.IsComplete, "%+v", history)
			require.Len(t, history.Allocations, 1)
			require.Equal(t, api.AllocationHeld, history.Allocations[0].State)
			require.False(t, history.Allocations[0].MayBeOlder)
		})
	}
}

// N513: the restored allocation took the start of an earlier one with its ID, which the peers knew to have ended.
func TestPowerLossHidesNoHolder(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3)
	host := f.Hosts[0]
	requireClaim(t, host, "web")
	f.RunFor(time.Second)
	written := f.getMachine(host).readFiles()
	requireRelease(t, host, "web")
	free := f.passTime(time.Second)
	requireClaim(t, host, "web")
	before := f.passTime(15 * time.Second)
	host.CutPower()
	f.getMachine(host).writeFiles(written)
	f.startHost(host)
	after := f.passTime(30 * time.Second)
	f.requireHolders(f.Hosts[1], staticOffset, free)
	f.requireHolders(f.Hosts[1], staticOffset, before, "web")
	f.requireHolders(f.Hosts[1], staticOffset, after, "web")
}

// N514: an equal ID and address passed for the same allocation.
func TestUnrecordedTimeIsAGap(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3)
	host := f.Hosts[0]
	requireClaim(t, host, "web")
	f.stopHost(host)
	f.getMachine(host).isRecording = false
	f.startHost(host)
	requireRelease(t, host, "web")
	requireClaim(t, host, "batch")
	at := f.passTime(time.Second)
	requireRelease(t, host, "batch")
	requireClaim(t, host, "web")
	host.Crash()
	f.getMachine(host).isRecording = true
	f.startHost(host)
	f.requireGap(f.Hosts[1], staticOffset, at)
}

// N515: appends continued beyond the end of the shorter file, and the intact part passed for the whole.
func TestBackupOverTheDirectoryHidesNoLaterEvent(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3)
	host := f.Hosts[0]
	requireClaim(t, host, "old")
	f.RunFor(time.Second)
	backup := f.getMachine(host).readFiles()
	between := host.Allocate("between").Wait().Result
	f.RunFor(time.Second)
	f.getMachine(host).writeFiles(backup)
	requireRelease(t, host, "old")
	offset := host.Allocate("new").Wait().Result
	at := f.passTime(time.Second)
	f.requireHolders(f.Hosts[1], between, at, "between")
	f.requireHolders(f.Hosts[1], offset, at, "new")
	f.requireHolders(f.Hosts[1], staticOffset, at)
}

func TestDamagedCurrentSegmentIsAGap(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 1)
	host := f.Hosts[0]
	requireClaim(t, host, "web")
	f.RunFor(time.Second)
	files := f.getMachine(host).readFiles()
	for _, content := range files {
		content[len(content)-1] ^= 1
	}
	f.getMachine(host).writeFiles(files)
	f.requireGap(host, staticOffset, f.passTime(time.Second))
}

// N516: the offsets of one cluster were shown as addresses of another.
func TestHistoryOfAnotherClusterIsDeleted(t *testing.T) {
	former := startFleet(t, simulator.Options{Seed: 1}, 1)
	requireClaim(t, former.Hosts[0], "staging")
	at := former.passTime(time.Minute)
	former.stopHost(former.Hosts[0])
	formerMachine := former.getMachine(former.Hosts[0])
	formerFiles := formerMachine.readFiles()

	f := startFleet(t, simulator.Options{Seed: 2}, 3)
	f.getMachine(f.AddHost("a")).dataDirectory = formerMachine.dataDirectory
	f.RunFor(2 * time.Minute)
	f.requireHolders(f.Hosts[0], staticOffset, at)
	for path := range formerFiles {
		require.NoFileExists(t, path)
	}
	formerMachine.writeFiles(formerFiles)
	f.requireHolders(f.Hosts[0], staticOffset, at)
}

// N517: the history began with the first owner that had answered.
func TestHiddenEarlierOwnerIsAGap(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3, 3)
	earlier := f.Hosts[3].Allocate("earlier").Wait().Result
	requireRelease(t, f.Hosts[3], "earlier")
	require.NoError(t, f.Hosts[0].Claim(earlier).Wait().Err)
	local := f.Hosts[0].Allocate("local").Wait().Result
	require.True(t, f.searchHistory(f.Hosts[1], timeline.Filter{Offset: earlier}).IsComplete)
	f.IsolateSite("b")
	history := f.searchHistory(f.Hosts[1], timeline.Filter{Offset: earlier})
	require.False(t, history.IsComplete)
	require.Len(t, history.Gaps, 1)
	require.Equal(t, history.RecordedSince, history.Gaps[0].End)
	require.True(t, f.searchHistory(f.Hosts[1], timeline.Filter{Offset: local}).IsComplete, "its founder has answered")
}

// N518: ownership passed for proof, although containers had addresses without an allocation.
func TestMigratedContainerIsAGap(t *testing.T) {
	const unlistedOffset, freeOffset = 200, 201
	f := &fleet{Cluster: simulator.NewForTest(t, simulator.Options{Seed: 1, IsMigrated: true}), t: t}
	f.AfterHostEvent = f.attachService
	hosts := f.AddHosts("a", 3)
	hosts[0].Kernel.Configured.AddMany([]block.Offset{staticOffset, unlistedOffset})
	f.RunFor(time.Second)
	require.NoError(t, hosts[0].Init().Wait().Err)
	beforeImport := f.passTime(20 * time.Second)
	hosts[0].Kernel.Configured.Remove(staticOffset) // The simulator takes it for a second holder.
	require.NoError(t, hosts[0].Import(staticOffset).Wait().Err)
	require.NoError(t, hosts[0].FinishImport().Wait().Err)
	afterImport := f.passTime(20 * time.Second)
	f.requireGap(hosts[1], staticOffset, beforeImport)
	f.requireGap(hosts[1], freeOffset, beforeImport)
	f.requireGap(hosts[1], unlistedOffset, afterImport)
	f.requireHolders(hosts[1], freeOffset, afterImport)

	hosts[0].Kernel.Configured.Remove(unlistedOffset)
	f.RunFor(10 * time.Minute)
	f.requireHolders(hosts[1], unlistedOffset, f.passTime(time.Second))
}

func TestImportedAllocationHasNoKnownStart(t *testing.T) {
	imported := allocator.Allocation{Attributes: allocator.Attributes{Kind: container.SelectAPIKind("web", true)}}
	require.Equal(t, timeline.Held, convertAllocation(timeline.Allocated, 1, imported).Kind)
}

// N519: the donor's ring named it as the owner until its export completed.
func TestDonorWithAPendingExportReportsAGap(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3, 3)
	donor := f.Hosts[1]
	offset := donor.Node.Allocator.CopySpace().Ready.Maximum()
	before := f.passTime(time.Second)
	f.Hosts[4].Claim(offset)
	require.True(t, f.RunUntil(time.Second, func() bool { return len(donor.Node.Membership.PendingExports()) > 0 }))
	f.Isolate(donor)
	f.requireGap(donor, offset, f.passTime(10*time.Second))
	f.requireHolders(donor, offset, before)
}

func TestRestoredDiskProvesNothing(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3)
	host := f.Hosts[0]
	requireClaim(t, host, "web")
	f.RunFor(10 * time.Minute) // The space of the image no longer moves.
	image, files := host.Disk.CopyImage(), f.getMachine(host).readFiles()
	requireRelease(t, host, "web")
	requireClaim(t, host, "batch")
	at := f.passTime(time.Minute)
	free := host.Node.Allocator.CopySpace().Ready.Maximum()
	f.Isolate(host)
	host.CutPower()
	f.getMachine(host).deleteFiles()
	f.getMachine(host).writeFiles(files)
	host.RestoreDisk(image)
	f.attachService(host)
	f.RunFor(30 * time.Second)
	f.requireGap(host, staticOffset, at)
	f.requireGap(host, free, f.passTime(time.Second))
}

// N520: the end of a segment stayed in the future, and passed for proof.
func TestWrongClockProvesNothing(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		f := startFleet(t, simulator.Options{Seed: 1}, 3)
		host, machine := f.Hosts[0], f.getMachine(f.Hosts[0])
		requireClaim(t, host, "first")
		before := f.passTime(time.Minute)
		requireRelease(t, host, "first")
		f.RunFor(time.Second)
		machine.clockOffset = offset
		requireClaim(t, host, "job")
		during := f.passTime(30 * time.Second)
		requireRelease(t, host, "job")
		f.RunFor(time.Second)
		machine.clockOffset = 0
		requireClaim(t, host, "last")
		after := f.passTime(time.Second)
		requireRelease(t, host, "last")
		f.RunFor(30 * time.Second)
		f.Isolate(host)
		silent := f.passTime(time.Minute)
		f.RunFor(time.Hour)
		f.requireHolders(f.Hosts[1], staticOffset, before, "first")
		f.requireHolders(f.Hosts[1], staticOffset, after, "last")
		for _, at := range []time.Time{during, during.Add(offset), silent} {
			f.requireGap(f.Hosts[1], staticOffset, at)
		}
		require.Equal(t, []string{"job"}, listIDs(f.searchHistory(f.Hosts[1], timeline.Filter{Name: "job"})))
	}
}

func TestStepKeepsThePastOfASettledClock(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 1)
	host := f.Hosts[0]
	f.getMachine(host).clockOffset = 10 * time.Minute
	f.stopHost(host)
	f.startHost(host)
	requireClaim(t, host, "web")
	at := f.passTime(2 * settledAge)
	requireRelease(t, host, "web")
	f.RunFor(time.Second)
	f.getMachine(host).clockOffset = 0
	f.requireHolders(host, staticOffset, at, "web")
	f.requireHolders(host, staticOffset, f.passTime(15*time.Minute))
}

// N603: a host that cannot read its store proves no less than a stopped one.
func TestUnreadableStoreCountsAsAnUnreachedHost(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3)
	owner, failed := f.Hosts[0], f.Hosts[2]
	requireClaim(t, owner, "web")
	at := f.passTime(30 * time.Second)
	directory := f.getMachine(failed).store.directory
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))

	f.requireHolders(owner, staticOffset, at, "web")
	history := f.lookUpHolder(owner, staticOffset, at)
	require.False(t, history.IsPartial)
	require.Len(t, history.Unreached, 1)
	require.Equal(t, failed.String(), history.Unreached[0].Name)
}

// N702: a daemon of commit 6a547762 sends only the keys 1 to 3 of a request, and reads only those of an answer.
func TestUnreadableStoreMakesTheSearchOfAnOlderDaemonPartial(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3)
	asker, failed := f.Hosts[0], f.Hosts[2]
	directory := f.getMachine(failed).store.directory
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	var answer struct {
		IsPartial bool `cbor:"3,keyasint"`
	}
	f.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindHistoryAnswer {
			require.NoError(t, codec.Decode(message.Payload, &answer))
		}
		message.Deliver()
	}
	asker.RunOnLoop("search", func() {
		asker.Node.Network.Send(failed.ID().Node, messaging.KindHistoryRequest, map[int]any{1: 1, 3: timeline.Filter{Name: "web"}})
	})
	f.RunFor(time.Second)
	require.True(t, answer.IsPartial)
}

func TestPowerLossOfAllCopiesDeniesNoHolder(t *testing.T) {
	for _, keepsEarliestRecords := range []bool{true, false} {
		f := startFleet(t, simulator.Options{Seed: 1}, 3)
		host := f.Hosts[0]
		requireClaim(t, host, "first")
		requireRelease(t, host, "first")
		f.RunFor(30 * time.Second)
		var restoreFiles []func()
		for _, current := range f.Hosts {
			written := f.getMachine(current).readFiles()
			restoreFiles = append(restoreFiles, func() {
				if f.getMachine(current).deleteFiles(); keepsEarliestRecords {
					f.getMachine(current).writeFiles(written)
				}
			})
		}
		requireClaim(t, host, "lost")
		at := f.passTime(30 * time.Second)
		requireRelease(t, host, "lost")
		for index, current := range f.Hosts {
			current.CutPower()
			restoreFiles[index]()
		}
		for _, current := range f.Hosts {
			f.startHost(current)
		}
		f.RunFor(time.Minute)
		f.requireGap(f.Hosts[1], staticOffset, at)
		history := f.searchHistory(f.Hosts[1], timeline.Filter{Offset: staticOffset})
		require.Equal(t, keepsEarliestRecords, len(history.Gaps) > 0, "%+v", history)
		require.Equal(t, keepsEarliestRecords, history.RecordedSince.Before(at), "%+v", history)
	}
}
