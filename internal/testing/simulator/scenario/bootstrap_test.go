package scenario

import (
	"net/netip"
	"testing"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/simulator"
)

func (s *script) requireNotReady(target *host, expectedText string) {
	call := target.AllocateNext().Wait()
	s.ErrorIs(call.Err, allocator.ErrNotReady)
	s.ErrorContains(call.Err, expectedText)
	s.Less(call.Latency, simulator.ReplyTimeout)
}

// Four seeds start split two and two, and init runs on both sides.
func TestSplitBootstrapFoundsNothing(t *testing.T) {
	runScript(t, simulator.Options{SeedHostCount: 4}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Partition(a[:2], a[2:])
		s.RunFor(time.Second)
		s.Error(a[0].Init().Wait().Err)
		s.Error(a[2].Init().Wait().Err)
		s.Heal()
		first, second := a[0].Init(), a[2].Init()
		s.NoError(first.Wait().Err)
		s.NoError(second.Wait().Err)
		s.Equal(first.Result.Cluster, second.Result.Cluster)
		s.requireRecovery()
	})
}

// Init runs on two seeds, and each reaches all four. The seeds are split before either polls them.
func TestSplitDuringInitFoundsNothing(t *testing.T) {
	runScript(t, simulator.Options{SeedHostCount: 4}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.RunFor(time.Second)
		first, second := a[0].Init(), a[2].Init()
		s.RunFor(bootstrap.DefaultListenDuration / 2)
		s.Partition(a[:2], a[2:])
		firstErr, secondErr := first.Wait().Err, second.Wait().Err
		s.ErrorContains(firstErr, "have voted")
		s.ErrorContains(secondErr, "have voted")
		s.Heal()
		s.Bootstrap()
		s.requireRecovery()
	})
}

// Five seeds are split three and two. One of the minority restarts
// repeatedly, with its disk or without, while the other runs init.
func TestRestartsAddNoVotes(t *testing.T) {
	runScript(t, simulator.Options{SeedHostCount: 5}, func(s *script) {
		a := s.AddHosts("a", 5)
		s.Partition(a[:3], a[3:])
		restarting := a[4]
		for range 5 {
			s.RunFor(time.Second)
			majority, minority := a[0].Init(), a[3].Init()
			s.RunFor(100 * time.Millisecond)
			restarting.Reboot()
			s.RunFor(100 * time.Millisecond)
			restarting = restarting.WipeDisk()
			s.Error(majority.Wait().Err)
			s.Error(minority.Wait().Err)
		}
		s.Heal()
		s.Bootstrap()
		s.requireRecovery()
	})
}

// New hosts start before init, and later cut off from the cluster.
func TestNewHostsAreNotReady(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.RunFor(time.Minute)
		s.requireNotReady(a[0], "init")
		s.Bootstrap()
		alone, group := s.AddHost("a"), s.AddHosts("b", 3)
		s.Isolate(alone)
		s.Isolate(group...)
		s.RunFor(time.Minute)
		for _, joiner := range []*host{alone, group[0]} {
			s.Error(joiner.Init().Wait().Err)
			s.requireNotReady(joiner, "seed")
			s.Equal(node.Waiting, joiner.Node.State())
		}
		s.requireRecovery()
	})
}

// A member restarts with another key, and new hosts have another block or other exclusions.
func TestMisconfiguredHostsAreRefused(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		addHostWithBlock := func(prefix netip.Prefix, exclusions ...netip.Prefix) *host {
			addresses, err := block.New(prefix, netip.Addr{}, exclusions)
			s.NoError(err)
			added := s.AddHost("a")
			added.Config.Block = addresses
			return added
		}
		otherBlock := addHostWithBlock(netip.MustParsePrefix("10.64.0.0/24"))
		otherExclusions := addHostWithBlock(s.Block.Prefix, netip.MustParsePrefix("10.32.0.64/28"))
		otherKey, id := a[3], a[3].ID()
		s.Equal(3, otherKey.AllocateMany(3))
		otherKey.Machine.Key = "other"
		otherKey.Reboot()
		s.RunFor(promisedTimeout)
		s.Contains(otherKey.Node.Overlay.ExplainProblems(), "key")
		for _, refused := range []*host{otherBlock, otherExclusions} {
			s.Equal(node.Waiting, refused.Node.State())
			s.Contains(refused.Node.Overlay.ExplainProblems(), "--cidr")
			refused.Destroy()
		}
		otherKey.Machine.Key = ""
		otherKey.Reboot()
		s.requireRecovery()
		s.Equal(id, otherKey.ID())
	})
}

// A host of another cluster is given this cluster's seeds.
func TestOtherClusterIsRefused(t *testing.T) {
	// The checks that IsLarge omits assume a single cluster.
	runScript(t, simulator.Options{IsLarge: true}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.Bootstrap()
		foreign := s.AddHost("a")
		foreign.Config.Seeds = []string{}
		foreign.ExcludeFromLedger()
		s.RunFor(time.Second)
		s.NoError(foreign.Init().Wait().Err)
		s.Equal(3, foreign.AllocateMany(3))
		id, digest := foreign.ID(), a[0].Node.Replica.Ring().Digest()
		foreign.Config.Seeds = s.Seeds
		foreign.Reboot()
		s.RunFor(promisedTimeout)
		s.Contains(foreign.Node.Overlay.ExplainProblems(), "belongs to cluster")
		s.Equal(id, foreign.ID())
		s.Equal(1, foreign.Node.CountMembers())
		s.Equal(3, a[0].Node.CountMembers())
		s.Equal(digest, a[0].Node.Replica.Ring().Digest())
	})
}

// 300 hosts join at once, with slow disks and slow links in place of little CPU.
func TestMassJoinIsBounded(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("-short omits simulations of hundreds of hosts")
	}
	const joinerCount, maxLinkCount, maxSentBytes = 300, 260, 16 << 20
	s := newScript(t, simulator.Options{CIDR: "10.32.0.0/16", IsLarge: true, SiteDelay: 20 * time.Millisecond, SyncLatency: 20 * time.Millisecond})
	s.AddHosts("a", 3)
	s.Bootstrap()
	peakLinkCount := 0
	s.AfterHostEvent = func(current *host) {
		gossipCount, directCount := current.Node.Overlay.CountLinks()
		peakLinkCount = max(peakLinkCount, gossipCount+directCount)
	}
	s.AddHosts("a", joinerCount)
	s.RunFor(time.Millisecond)
	s.RequireConvergence(promisedTimeout)
	s.LessOrEqual(peakLinkCount, maxLinkCount)
	for _, joined := range s.Hosts {
		s.Less(joined.Machine.Sent.Bytes, uint64(maxSentBytes))
	}
}

// The only seed is reinstalled, so it can reach the cluster only by following a member's contact.
func TestSeedWithOnlyAGenesisRejoins(t *testing.T) {
	runScript(t, simulator.Options{SeedHostCount: 1}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		s.declareDestroyed(a[1], simulator.DestroyHosts(a[0])...)
		seed := a[0].Reinstall()
		s.RunUntil(time.Second, seed.IsRunning)
		var earlierCount int
		s.waitUntil("the seed has the genesis", func() bool {
			if seed.Node.Replica.Genesis() != nil {
				return true
			}
			earlierCount = seed.Disk.CountUnsynced()
			return false
		})
		seed.CrashKeeping(earlierCount + 1)
		seed.Start()
		s.NotNil(seed.Node.Replica.Genesis())
		s.Zero(seed.Node.Replica.CountMembers())
		s.requireRecovery()
	})
}
