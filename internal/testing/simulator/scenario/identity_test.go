package scenario

import (
	"testing"
	"time"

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
	runScript(t, simulator.Options{SeedHostCount: 1, HasFenceHook: true}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		s.RunFor(settleTime)
		a[0].Config.ClusterID = a[0].Node.Replica.Genesis().Cluster
		id := a[0].ID()
		seed := a[0].Reinstall()
		s.Isolate(seed)
		s.RunUntil(time.Second, seed.IsRunning)
		s.ErrorContains(seed.Init().Wait().Err, "--cluster-id")
		// Once the seed has joined, both identities share a machine ID, and the fence hook is not asked.
		s.waitForTakeover(a[1], id)
		s.requireRecovery()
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
