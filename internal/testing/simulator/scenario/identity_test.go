package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
)

// The only seed is reclaimed and reinstalled, and its provisioning runs init at once.
func TestInitOnAReinstalledSeedJoinsTheCluster(t *testing.T) {
	runScript(t, simulator.Options{SeedHostCount: 1}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		s.declareDestroyed(a[1], simulator.DestroyHosts(a[0])...)
		s.True(s.WaitForQuiescence(5 * time.Minute))
		seed := a[0].Reinstall()
		s.RunUntil(time.Second, seed.IsRunning)
		call := seed.Init().Wait()
		s.NoError(call.Err)
		s.Equal(a[1].Node.Replica.Genesis().Cluster, call.Result.Cluster)
		s.requireRecovery()
	})
}

// The only seed is reinstalled with --cluster-id, and runs init while it is cut off.
func TestInitWithAClusterIDFoundsNothing(t *testing.T) {
	runInit := func(s *script, machineID string) (peer *host, formerID hostid.ID) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		s.RunFor(settleTime)
		formerID, a[0].Config.ClusterID = a[0].ID(), a[0].Node.Replica.Genesis().Cluster
		seed := a[0].Reinstall()
		seed.Config.MachineID = machineID
		s.Isolate(seed)
		s.RunUntil(time.Second, seed.IsRunning)
		s.ErrorContains(seed.Init().Wait().Err, "--cluster-id")
		return a[1], formerID
	}
	options := simulator.Options{SeedHostCount: 1, HasFenceHook: true}
	t.Run("new machine ID", func(t *testing.T) {
		runScript(t, options, func(s *script) {
			runInit(s, "machine-new")
			s.requireRecovery()
		})
	})
	t.Run("same machine ID, reported before the join", func(t *testing.T) {
		runScript(t, options, func(s *script) {
			s.waitForTakeover(runInit(s, "machine-a-0"))
			s.requireRecovery()
		})
	})
	// The hook is not asked about a machine ID of two members, so a seed that joins first leaves the reclaim to the operator.
	t.Run("same machine ID, joined at once", func(t *testing.T) {
		runScript(t, options, func(s *script) {
			peer, formerID := runInit(s, "machine-a-0")
			s.Heal()
			s.RunFor(settleTime)
			if newest := getEpoch(peer, formerID); !newest.IsRetired(formerID) {
				s.Equal([]string{"machine-a-0"}, newest.SharedMachineIDs)
				s.NoError(peer.Reclaim(true, formerID).Wait().Err)
			}
			s.requireRecovery()
		})
	})
}

// A host is restored, while it is cut off, from an old image whose addresses another host now uses.
func TestOldImageAllocatesNothingWithoutAPeer(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		s.RunFor(settleTime)
		restored, image := a[3], a[3].Disk.CopyImage()
		s.exhaustSpace(a[0])
		s.Isolate(restored)
		restored.RestoreOldDisk(image)
		s.RunFor(2 * verification.PeerTimeout)
		s.Zero(restored.AllocateMany(10))
	})
}

// The peers have closed their links to a paused original, so only its clone can find it.
func TestCloneOfAPausedHostAllocatesNoDuplicate(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		s.RunFor(settleTime)
		original, image := a[3], a[3].Disk.CopyImage()
		s.Equal(10, original.AllocateMany(10))
		original.Pause()
		s.RunFor(promisedTimeout)
		clone := original.Clone(image)
		s.RunFor(2 * verification.PeerTimeout)
		s.Zero(clone.AllocateMany(10))
		original.Resume()
		s.waitUntil("the clone replaces its state", func() bool { return clone.Successor != nil })
		s.requireRecovery()
	})
}
