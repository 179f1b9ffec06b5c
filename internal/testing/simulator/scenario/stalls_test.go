package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// requestBeside exhausts the space that requester can get, and returns its refusal if donor still has free addresses.
func (s *script) requestBeside(requester, donor *host) error {
	s.RunFor(settleTime)
	s.exhaustSpace(requester)
	if donor.Node.Allocator.CopySpace().Ready.Count() == 0 {
		return nil
	}
	return requester.AllocateNext().Wait().Err
}

func TestSuspendedHostDonatesWithoutAQuorum(t *testing.T) {
	s := newScript(t, simulator.Options{})
	a := s.AddHosts("a", 5)
	s.Bootstrap()
	requester, donor, id := a[3], a[4], a[4].ID()
	s.RunFor(settleTime)
	donor.Crash()
	s.waitForState(requester, id, epoch.Suspended)
	s.RunFor(settleTime)
	s.Isolate(requester, donor)
	donor.Start()
	refusal := s.requestBeside(requester, donor)
	knownbug.ExpectFailure(t, "N91", refusal, "is suspended, and gives none until")
	s.ErrorContains(refusal, `its peer "a-4" is suspended`)
}

func TestSurvivorDonatesBeforeTheRelease(t *testing.T) {
	s := newScript(t, simulator.Options{})
	a, c := s.AddHosts("a", 3), s.AddHosts("c", 5)
	s.Bootstrap()
	s.RunFor(settleTime)
	a[2].CutPower()
	simulator.DestroyHosts(c[2:]...)
	s.Equal([]string{"c"}, a[0].CloseUnreachableDomains().Wait().Result.ClosedSites)
	refusal := s.requestBeside(c[0], c[1])
	knownbug.ExpectFailure(t, "K19", refusal, "its space is locked until")
	s.ErrorContains(refusal, "a lost site has been closed; its space is locked until `ringlet recover")
}

// Each host is destroyed and declared at the moment at which an epoch is decided, so every poll finds a new silent one.
func TestSpaceReturnsAlthoughAHostDiesInEveryRound(t *testing.T) {
	const deathCount = 24
	s := newScript(t, simulator.Options{HasFenceHook: true})
	hosts := s.AddHosts("a", deathCount+8)
	s.Bootstrap()
	s.RunFor(promisedTimeout)
	observer, startedAt := hosts[0], s.Now()
	var victimIDs []hostid.ID
	// The observer may get an epoch only after the next poll has begun.
	getNewestNumber := func() uint32 {
		return getEpochNumber(slices.MaxFunc(hosts, func(first, second *host) int {
			return cmp.Compare(getEpochNumber(first), getEpochNumber(second))
		}))
	}
	for _, victim := range hosts[1 : 1+deathCount] {
		number := getNewestNumber()
		victimIDs = append(victimIDs, victim.ID())
		victim.Destroy()
		s.waitUntil("a round is decided", func() bool { return getNewestNumber() > number })
	}
	s.Greater(s.Now()-startedAt, promisedTimeout)
	for _, id := range victimIDs[:deathCount/2] {
		s.Zero(observer.Node.Replica.Ring().CountOwned(id), "%s still owns addresses", id)
	}
	s.True(getEpoch(observer, victimIDs[0]).IsFencedOrRetired(victimIDs[0]))
	var stall error
	if !getEpoch(observer, victimIDs[0]).IsRetired(victimIDs[0]) {
		stall = fmt.Errorf("the first host is not retired after %s", (s.Now() - startedAt).Round(time.Second))
	}
	knownbug.ExpectFailure(t, "K24", stall, "the first host is not retired")
	s.requireRecovery()
}

// This is what a suspended host's donation without a quorum would cost.
func TestHostInRepairBlocksNoLaterReclaim(t *testing.T) {
	s := newScript(t, simulator.Options{HasFenceHook: true})
	a := s.AddHosts("a", 5)
	s.Bootstrap()
	s.RunFor(settleTime)
	a[4].Crash()
	s.RunFor(time.Hour)
	id := a[3].ID()
	a[3].Destroy()
	s.waitForTakeover(a[0], id)
}
