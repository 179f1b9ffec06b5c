package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

// duplicate is an address that false evidence has given to the containers "original" and "reissued".
type duplicate struct {
	// loser holds the address without owning it, and is not running.
	loser, owner *host
	offset       block.Offset
	reissuedID   string
}

func (s *script) createDuplicate() duplicate {
	hosts := s.AddHosts("a", 4)
	s.Bootstrap()
	loser, id := hosts[3], hosts[3].ID()
	offset := loser.Allocate("original").Wait().Result
	s.NoError(loser.Allocate("unique").Wait().Err)
	loser.CutPower()
	loser.ExcludeFromLedger()
	s.declareDestroyed(hosts[0], id)
	s.waitForTakeover(hosts[0], id)
	s.NoError(hosts[0].Claim(offset).Wait().Err)
	return duplicate{loser, hosts[0], offset, hosts[0].ListContainers()[0]}
}

// holdClaimReplies collects the replies to claims instead of delivering them, until the returned function delivers them.
func (s *script) holdClaimReplies() (deliver func() (replyCount int)) {
	var held []*simulator.Message
	s.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindClaimReply {
			held = append(held, message)
		} else {
			message.Deliver()
		}
	}
	return func() int {
		s.InterceptMessage = nil
		for _, message := range held {
			message.Deliver()
		}
		return len(held)
	}
}

func TestDuplicateDisconnectsOnlyTheHostThatDoesNotOwnIt(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		d := s.createDuplicate()
		d.loser.Start()
		s.RunFor(promisedTimeout)
		s.Equal(map[string]bool{"original": true}, d.loser.Kernel.Disconnected)
		s.Empty(d.owner.Kernel.Disconnected)
		for _, holder := range []*host{d.loser, d.owner} {
			conflicts := holder.Node.Ownership.ListConflicts()
			s.Len(conflicts, 1)
			s.Contains(conflicts[0].Message, `"original"`)
			s.Contains(conflicts[0].Message, d.reissuedID)
		}

		// The container stays down after the other one has ended, and so does its alarm.
		s.NoError(d.owner.Release(d.reissuedID).Wait().Err)
		s.RunFor(2 * promisedTimeout)
		s.Equal(d.loser.ID(), d.owner.Node.Replica.Ring().Lookup(d.offset).Owner)
		s.Len(d.loser.Node.Ownership.ListConflicts(), 1)
		s.Contains(d.loser.Node.Ownership.ListConflicts()[0].Message, "interface down")
		s.NoError(d.loser.Release("original").Wait().Err)
		s.Empty(d.loser.Node.Ownership.ListConflicts())
	})
}

func TestLeakedAllocationDisconnectsNoContainer(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		d := s.createDuplicate()
		d.owner.DisconnectContainer(d.reissuedID)
		d.loser.Start()
		s.RunFor(promisedTimeout)
		s.Len(d.loser.Node.Ownership.ListConflicts(), 1)
		s.Empty(d.loser.Kernel.Disconnected)
	})
}

// The proof is outdated when it arrives: the other container has ended, and its address has moved on.
func TestLateProofDisconnectsNoContainer(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		d := s.createDuplicate()
		deliverReplies := s.holdClaimReplies()
		d.loser.Start()
		s.RunFor(promisedTimeout)
		s.Positive(d.owner.Counters["duplicates.proofs_sent"])
		s.NoError(d.owner.Release(d.reissuedID).Wait().Err)
		s.waitUntil("the address returns", func() bool { return len(d.loser.Node.Allocator.ListUnowned()) == 0 })
		s.Positive(deliverReplies())
		s.RunFor(promisedTimeout)
		s.Empty(d.loser.Kernel.Disconnected)
	})
}

// Each host's ring lags in turn, while a static address moves between the others.
func TestMovesBesideALaggingRingDisconnectNoContainer(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		hosts := s.AddHosts("a", 5)
		s.Bootstrap()
		holder := hosts[0]
		offset := holder.AllocateNext().Wait().Result
		for move := 1; move <= 10; move++ {
			next, lagging := hosts[move%5], hosts[(move+1)%5]
			s.Error(next.Claim(offset).Wait().Err)
			lagging.Pause()
			holder.ReleaseAll()
			s.NoError(next.Claim(offset).Wait().Err)
			lagging.Resume()
			s.Error(lagging.Claim(offset).Wait().Err)
			s.RunFor(time.Second)
			holder = next
		}
		s.RunFor(promisedTimeout)
		s.Zero(s.SumCounters()["duplicates.proofs_sent"])
		for _, current := range hosts {
			s.Empty(current.Kernel.Disconnected)
		}
	})
}

// The proof is current when it arrives, but the address returns while the host locates its container.
func TestAddressThatReturnsDuringTheScanStaysConnected(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		d := s.createDuplicate()
		deliverReplies := s.holdClaimReplies()
		d.loser.Start()
		s.RunFor(promisedTimeout)
		d.loser.Kernel.ScanDuration = 2 * promisedTimeout
		s.Positive(deliverReplies())
		s.NoError(d.owner.Release(d.reissuedID).Wait().Err)
		s.waitUntil("the address returns", func() bool { return len(d.loser.Node.Allocator.ListUnowned()) == 0 })
		s.RunFor(5 * promisedTimeout)
		s.Empty(d.loser.Kernel.Disconnected)
	})
}
