package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

// borrowingCluster has a site b of two hosts, which has borrowed its third voter from site a.
type borrowingCluster struct {
	*simulator.Cluster
	t                *testing.T
	lenders, members []*simulator.Host
	borrowed         *simulator.Host
}

func newBorrowingCluster(t *testing.T, options simulator.Options) *borrowingCluster {
	cluster, sites := simulator.NewBootstrapped(t, options, 6, 2)
	cluster.RunFor(10 * time.Second)
	index := slices.IndexFunc(sites[0], func(host *simulator.Host) bool { return getEpoch(sites[1][0]).Voters.Contains(host.ID().Node) })
	c := &borrowingCluster{Cluster: cluster, t: t, members: sites[1], borrowed: sites[0][index]}
	c.lenders = slices.Delete(slices.Clone(sites[0]), index, index+1)
	c.SetSeeds(slices.Concat(c.lenders, c.members)...)
	return c
}

// leaveThroughProxy makes host leave while site b is cut off, and returns the recipient of its vote.
func (c *borrowingCluster) leaveThroughProxy(host *simulator.Host) (proxy *simulator.Host) {
	c.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindDelegation {
			proxy = message.To
		}
		message.Deliver()
	}
	require.NoError(c.t, host.Leave().Wait().Err)
	c.InterceptMessage = nil
	c.RunFor(10 * time.Second)
	require.True(c.t, host.IsDestroyed())
	require.NotNil(c.t, proxy)
	return proxy
}

// requireReclaimAfterHeal needs the quorum of site b, and no gap in it.
func (c *borrowingCluster) requireReclaimAfterHeal(destroyed *simulator.Host) {
	ids := simulator.DestroyHosts(destroyed)
	c.Heal()
	c.RunFor(30 * time.Second)
	require.NoError(c.t, c.FilterHosts((*simulator.Host).IsServing)[0].Reclaim(true, ids...).Wait().Err)
	c.RequireWithin(30*time.Second, c.ExplainStrandedSpace)
	require.True(c.t, c.WaitForQuiescence(5*time.Minute))
}

func TestBorrowedVoterLeavesWhileTheBorrowingSiteIsCutOff(t *testing.T) {
	for name, injectFault := range map[string]func(c *borrowingCluster, proxy *simulator.Host){
		"no further fault": func(*borrowingCluster, *simulator.Host) {},
		"the proxy crashes": func(_ *borrowingCluster, proxy *simulator.Host) {
			proxy.CrashKeeping(0)
			proxy.Start()
		},
		"the proxy leaves too": func(c *borrowingCluster, proxy *simulator.Host) { c.leaveThroughProxy(proxy) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				c := newBorrowingCluster(t, simulator.Options{Seed: seed})
				c.IsolateSite("b")
				injectFault(c, c.leaveThroughProxy(c.borrowed))
				c.requireReclaimAfterHeal(c.members[seed%2])
			}
		})
	}
}

func TestBorrowedVoterCannotLeaveACutOffSiteBelowVersion6(t *testing.T) {
	c := newBorrowingCluster(t, simulator.Options{FoundingVersion: replica.Version5})
	c.IsolateSite("b")
	require.ErrorContains(t, c.borrowed.Leave().Wait().Err, "the host has not left: no quorum")
}

func TestProxyClosesTheGapOfAPowerLossInTheCutOffSite(t *testing.T) {
	c := newBorrowingCluster(t, simulator.Options{})
	c.IsolateSite("b")
	c.leaveThroughProxy(c.borrowed)
	c.members[0].CutPower()
	c.members[0].Start()
	require.True(t, c.PollUntil(5*time.Minute, func() bool { return getEpoch(c.members[1]).HasGap() }))
	c.Heal()
	require.True(t, c.PollUntil(30*time.Second, func() bool { return !getEpoch(c.members[1]).HasGap() }))
}

func TestProxyThatHasRebootedCountsAsARebootedVoter(t *testing.T) {
	c := newBorrowingCluster(t, simulator.Options{})
	c.IsolateSite("b")
	proxy := c.leaveThroughProxy(c.borrowed)
	proxy.CutPower()
	proxy.Start()
	c.members[0].Crash()
	c.Heal()
	require.True(t, c.PollUntil(2*time.Minute, func() bool { return getEpoch(c.members[1]).HasGap() }))
}

// waitForNextEpoch starts the second member of site b, and returns the first epoch that it decides with the proxy.
func (c *borrowingCluster) waitForNextEpoch(number uint32) *epoch.Epoch {
	c.members[1].Start()
	require.True(c.t, c.RunUntil(2*time.Minute, func() bool { return getEpoch(c.members[1]).Number > number }))
	return getEpoch(c.members[1])
}

func TestProxyReportsAnAdmissionThatItsVoterHasStored(t *testing.T) {
	c := newBorrowingCluster(t, simulator.Options{})
	number := getEpoch(c.members[0]).Number
	c.members[1].Crash()
	c.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindPoll {
			message.Deliver()
		}
	}
	joiner := c.AddHost("b")
	require.True(t, c.RunUntil(time.Minute, func() bool { return !joiner.ID().IsZero() }))
	require.Equal(t, c.members[0].ID().Domain, joiner.ID().Domain)
	c.Isolate(c.members[0], joiner)
	c.leaveThroughProxy(c.borrowed)
	require.NotNil(t, c.waitForNextEpoch(number).FindMember(joiner.ID()))
}

func TestProxyReportsAValueThatItsVoterHasAccepted(t *testing.T) {
	c := newBorrowingCluster(t, simulator.Options{})
	coordinator, number := c.members[0], getEpoch(c.members[0]).Number
	c.members[1].Crash()
	var acceptance *simulator.Message
	c.InterceptMessage = func(message *simulator.Message) {
		switch {
		case message.From == c.borrowed && message.Kind == messaging.KindAcceptance:
			acceptance = message
		case message.Kind != messaging.KindPoll || message.From == coordinator:
			message.Deliver()
		}
	}
	require.True(t, c.RunUntil(time.Minute, func() bool { return acceptance != nil }))
	c.Isolate(coordinator)
	acceptance.Deliver()
	c.RunFor(time.Second)
	expected := getEpoch(coordinator)
	require.Equal(t, number+1, expected.Number)
	c.leaveThroughProxy(c.borrowed)
	require.Equal(t, expected.Members, c.waitForNextEpoch(number).Members)
}

func TestVoterStopsVotingOnceItHasNamedItsProxy(t *testing.T) {
	c := newBorrowingCluster(t, simulator.Options{})
	c.IsolateSite("b")
	c.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != messaging.KindDelegation {
			message.Deliver()
		}
	}
	call := c.borrowed.Leave()
	require.True(t, c.RunUntil(time.Minute, c.borrowed.Node.Membership.HasLeft))
	require.Error(t, call.Wait().Err, "the proxy has not acknowledged the vote")
	c.borrowed.Crash()
	c.borrowed.Start()
	c.members[0].Crash()
	number := getEpoch(c.members[1]).Number
	c.Heal()
	c.RunFor(time.Minute)
	require.Equal(t, number, getEpoch(c.members[1]).Number)

	c.InterceptMessage = nil
	require.NoError(t, c.borrowed.Leave().Wait().Err)
	require.True(t, c.PollUntil(30*time.Second, func() bool { return getEpoch(c.members[1]).Number > number }))
}
