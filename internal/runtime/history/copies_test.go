package history

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/testing/simulator"
)

// requireThreeCopies checks that three hosts have all of each segment, and that no other has any of it.
func (f *fleet) requireThreeCopies() {
	f.t.Helper()
	sizes := map[string][]int{}
	for _, host := range f.FilterHosts((*simulator.Host).IsAlive) {
		for path, content := range f.getMachine(host).readFiles() {
			sizes[filepath.Base(path)] = append(sizes[filepath.Base(path)], len(content))
		}
	}
	require.NotEmpty(f.t, sizes)
	for name, copies := range sizes {
		require.Equal(f.t, []int{copies[0], copies[0], copies[0]}, copies, name)
	}
}

// runChurn adds about 1 KiB to the history of host for each of count containers.
func runChurn(t *testing.T, host *simulator.Host, count int) {
	for index := range count {
		id := fmt.Sprint(strings.Repeat("x", 1000), index)
		require.NoError(t, host.Allocate(id).Wait().Err)
		requireRelease(t, host, id)
	}
}

// N522: a leave did not wait for the copies, which cross sites at 4 KiB/s.
func TestRetiredSiteKeepsItsHistory(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{0, 20 * time.Second} {
		f := startFleet(t, simulator.Options{Seed: 1}, 5, 3)
		leavers := f.Hosts[5:]
		runChurn(t, leavers[0], 1500)
		var times []time.Time
		for _, host := range leavers {
			requireClaim(t, host, host.Config.Name)
			times = append(times, f.passTime(time.Second))
			requireRelease(t, host, host.Config.Name)
		}
		for _, host := range leavers {
			f.leaveCluster(host)
			f.RunFor(interval)
		}
		require.True(t, f.RunUntil(time.Minute, func() bool { return len(f.FilterHosts((*simulator.Host).IsAlive)) == 5 }))
		for index, host := range leavers {
			f.requireHolders(f.Hosts[0], staticOffset, times[index], host.Config.Name)
		}
		// The site has no hosts, so its history follows the members of the others.
		for _, host := range f.Hosts[:5] {
			joiner := f.AddHost("a")
			f.SetSeeds(f.FilterHosts((*simulator.Host).IsServing)...)
			require.True(t, f.RunUntil(time.Minute, joiner.IsServing))
			f.leaveCluster(host)
			require.True(t, f.RunUntil(time.Minute, host.IsDestroyed))
		}
		f.RunFor(2*time.Minute + idleBatchInterval)
		f.requireHolders(f.Hosts[8], staticOffset, times[0], leavers[0].Config.Name)
		f.RunFor(time.Minute)
		f.requireThreeCopies()
	}
}

func TestHandoverOutlastsTheRetirementAndACut(t *testing.T) {
	t.Parallel()
	for _, isCut := range []bool{false, true} {
		f := startFleet(t, simulator.Options{Seed: 1}, 5, 1)
		host := f.Hosts[5]
		runChurn(t, host, 3000)
		requireClaim(t, host, "last")
		at := f.passTime(time.Second)
		requireRelease(t, host, "last")
		f.leaveCluster(host)
		require.True(t, f.RunUntil(time.Minute, func() bool { return f.getMachine(host).service.recorder.isClosed }))
		if isCut {
			f.Isolate(host)
		} else {
			host.Machine.ExtraDelay = time.Second
		}
		require.False(t, f.RunUntil(2*time.Minute, host.IsDestroyed))
		f.Heal()
		host.Machine.ExtraDelay = 0
		require.True(t, f.RunUntil(2*time.Minute, host.IsDestroyed))
		f.requireHolders(f.Hosts[0], staticOffset, at, "last")
	}
}

// N652: the recipients of a handover answered from the page cache, as did the holders to which they passed it on.
func TestHandoverOutlastsAPowerFailure(t *testing.T) {
	t.Parallel()
	for _, joinerCount := range []int{0, 12} {
		for leaverIndex := range 6 {
			f := startFleet(t, simulator.Options{Seed: 1}, 5, 1)
			leaver := f.Hosts[leaverIndex]
			requireClaim(t, leaver, "last")
			at := f.passTime(time.Second)
			requireRelease(t, leaver, "last")
			f.leaveCluster(leaver)
			require.True(t, f.RunUntil(time.Minute, leaver.IsDestroyed))
			if joinerCount > 0 {
				// The joiners replace holders, which then delete their synced copies.
				serving := f.FilterHosts((*simulator.Host).IsServing)
				f.AddHosts("a", joinerCount)
				f.SetSeeds(serving...)
				f.RunFor(3 * time.Minute)
			}
			survivors := f.FilterHosts((*simulator.Host).IsAlive)
			for _, host := range survivors {
				f.stopHost(host)
				f.getMachine(host).dropUnsyncedBytes()
			}
			for _, host := range survivors {
				f.startHost(host)
			}
			f.RunFor(time.Minute)
			require.Equal(t, []string{"last"}, listIDs(f.lookUpHolder(survivors[0], staticOffset, at)), "%s left before %d joins", leaver, joinerCount)
		}
	}
}

func TestLeaveEndsIfNoHostAcceptsTheHistory(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 4)
	for _, host := range f.Hosts[1:] {
		f.getMachine(host).isFull = true
	}
	f.leaveCluster(f.Hosts[0])
	require.True(t, f.RunUntil(20*time.Second, f.Hosts[0].IsDestroyed))
}

// N523: the copies ended at the first holder that refused them.
func TestSpareReplacesAFullHolder(t *testing.T) {
	for fullIndex := range 5 {
		f := startFleet(t, simulator.Options{Seed: 1}, 5)
		full := f.getMachine(f.Hosts[fullIndex])
		full.isFull = true
		full.deleteFiles()
		f.RunFor(2 * time.Minute)
		require.Empty(t, full.readFiles())
		f.requireThreeCopies()
		full.isFull = false
		f.RunFor(3*idleBatchInterval + time.Minute)
		require.NotEmpty(t, full.readFiles())
		f.requireThreeCopies()
	}
}

func TestCopiesPassAHolderWithoutAHistory(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 3)
	f.stopHost(f.Hosts[0])
	f.getMachine(f.Hosts[0]).isRecording = false
	f.startHost(f.Hosts[0])
	for _, host := range f.Hosts[1:] {
		require.NoError(t, host.Allocate("on-"+host.Config.Name).Wait().Err)
	}
	f.RunFor(time.Minute)
	f.Isolate(f.Hosts[1])
	for index, asker := range f.Hosts[1:] {
		id := "on-" + f.Hosts[2-index].Config.Name
		require.Equal(t, []string{id}, listIDs(f.searchHistory(asker, timeline.Filter{Name: id})))
	}
}

// N524: the index kept the deleted files, so each search was partial, and no peer replaced them.
func TestDeletedDirectoryIsRefilled(t *testing.T) {
	f := startFleet(t, simulator.Options{Seed: 1}, 5)
	requireClaim(t, f.Hosts[0], "web")
	at := f.passTime(time.Minute)
	for _, host := range f.Hosts {
		f.stopHost(host)
		f.startHost(host)
	}
	f.RunFor(time.Minute)
	f.getMachine(f.Hosts[0]).deleteFiles()
	f.requireHolders(f.Hosts[1], staticOffset, at, "web")
	f.RunFor(2 * time.Minute)
	f.requireThreeCopies()
}

// N526: each search read the whole store on a goroutine of its own, without a pause.
func TestSearchesRunOneAtATime(t *testing.T) {
	const searchCount = 8
	f := startFleet(t, simulator.Options{Seed: 1}, 1)
	machine, answerCount := f.getMachine(f.Hosts[0]), 0
	runChurn(t, f.Hosts[0], 10)
	f.RunFor(time.Second)
	machine.maxBackgroundCount = 0
	for range searchCount {
		f.startSearch(f.Hosts[0], timeline.Filter{Offset: staticOffset}, func(api.History) { answerCount++ })
	}
	require.True(t, f.RunUntil(time.Second, func() bool { return answerCount == searchCount }))
	require.Equal(t, 1, machine.maxBackgroundCount)
	require.Greater(t, machine.pacingCount, searchCount)
}
