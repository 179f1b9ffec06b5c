package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/simulator"
)

const (
	// promisedTimeout is the limit for convergence, and from evidence to reusable space.
	promisedTimeout = 30 * time.Second
	seedCount       = 8
)

type host = simulator.Host

// script is a cluster with the assertions that scenarios share.
type script struct {
	*simulator.Cluster
	*require.Assertions
}

func newScript(t *testing.T, options simulator.Options) *script {
	return &script{simulator.NewForTest(t, options), require.New(t)}
}

// runScript runs steps for several seeds, which vary identities, voter ranks and timing.
func runScript(t *testing.T, options simulator.Options, steps func(*script)) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		t.Run("", func(t *testing.T) {
			options.Seed = seed
			steps(newScript(t, options))
		})
	}
}

func (s *script) waitUntil(description string, isDone func() bool) {
	s.True(s.RunUntil(promisedTimeout, isDone), "timed out waiting until %s", description)
}

// waitForState waits until observer's newest epoch shows id in state.
func (s *script) waitForState(observer *host, id hostid.ID, state epoch.State) {
	s.waitUntil(s.FindHost(id.Node).String()+" is "+state.String(), func() bool { return getEpoch(observer, id).HasState(id, state) })
}

// waitForTakeover waits until observer knows that id is retired or closed, and owns nothing.
func (s *script) waitForTakeover(observer *host, id hostid.ID) {
	hasEnded := func() bool { return getEpoch(observer, id).IsRetired(id) || observer.Node.Replica.IsClosed(id.Domain) }
	if !s.RunUntil(promisedTimeout, func() bool { return hasEnded() && countOwned(observer, id) == 0 }) {
		s.ReportViolation(simulator.Liveness, "%s is not reclaimed after %v", s.FindHost(id.Node), promisedTimeout)
	}
}

// declareDestroyed records evidence through operator, and requires that it is accepted.
func (s *script) declareDestroyed(operator *host, ids ...hostid.ID) {
	s.waitUntil("the operator's host is confirmed", func() bool { return operator.Node.CheckConfirmed() == nil })
	call := operator.Reclaim(true, ids...).Wait()
	s.NoError(call.Err)
	for _, report := range call.Result {
		s.False(report.IsRefused, report.Explanation)
	}
}

func (s *script) getReport(operator *host, isDestroyed bool, id hostid.ID) reclaim.HostReport {
	call := operator.Reclaim(isDestroyed, id).Wait()
	s.NoError(call.Err)
	s.Len(call.Result, 1)
	return call.Result[0]
}

// exhaustSpace allocates on target until it refuses, and returns the number of
// new containers. The simulator reports any duplicate among them.
func (s *script) exhaustSpace(target *host) int {
	count := target.AllocateMany(int(s.Block.Size()))
	s.ErrorIs(target.AllocateNext().Wait().Err, allocator.ErrNoSpace)
	return count
}

// requireRecovery heals all cuts and requires that every unused address can be allocated.
func (s *script) requireRecovery() {
	s.InterceptMessage = nil
	s.Heal()
	s.RequireWithin(promisedTimeout, s.ExplainStrandedSpace)
	s.RequireFullAllocation(s.FilterHosts((*host).IsRunning)[0])
}

func getEpoch(observer *host, id hostid.ID) *epoch.Epoch {
	return observer.Node.Replica.Epoch(id.Domain)
}

func countOwned(observer *host, id hostid.ID) int { return observer.Node.Replica.Ring().CountOwned(id) }

func excludeHosts(hosts []*host, excluded ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(candidate *host) bool { return slices.Contains(excluded, candidate) })
}

func listIDs(hosts ...*host) []hostid.ID {
	ids := make([]hostid.ID, len(hosts))
	for index, listed := range hosts {
		ids[index] = listed.ID()
	}
	return ids
}
