package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// churn replaces hosts at random times. The inventory lists a machine from lag before its daemon starts until lag after its departure.
type churn struct {
	cluster   *simulator.Cluster
	hosts     []*host
	interval  time.Duration
	lag       time.Duration
	departing []*host
	isStopped bool
}

func (c *churn) replaceHost() {
	if c.isStopped {
		return
	}
	random := c.cluster.Random
	c.cluster.AfterFunc(c.interval/2+time.Duration(random.Int64N(int64(c.interval))), c.replaceHost)
	index := random.IntN(len(c.hosts))
	departing := c.hosts[index]
	c.hosts = slices.Delete(c.hosts, index, index+1)
	if random.IntN(2) == 0 {
		departing.Destroy()
	} else {
		departing.Leave()
	}
	c.departing = append(c.departing, departing)
	c.cluster.AfterFunc(c.lag, func() { c.departing = c.departing[1:] })
	joiner := c.cluster.AddHost(departing.Config.Site)
	joiner.CutPower()
	c.cluster.AfterFunc(c.lag, joiner.Start)
	// The fence hook reports only a host that it has verified.
	c.cluster.AfterFunc(c.lag+10*time.Second, func() { c.hosts = append(c.hosts, joiner) })
}

func (c *churn) runRecovery() *simulator.Call[api.RecoverResult] {
	listMachines := func() []string {
		lines := c.cluster.ListMachines()
		for _, departing := range c.departing {
			if departing.IsDestroyed() {
				lines = append(lines, departing.Config.Name)
			}
		}
		return lines
	}
	call := c.cluster.Hosts[0].RecoverWith(simulator.RecoverOptions{ListMachines: listMachines, Timeout: 2 * time.Minute})
	c.cluster.RunUntil(3*time.Minute, func() bool { return call.IsDone })
	return call.Wait()
}

// loseSiteUnderChurn destroys 4 in 5 hosts of the last site and all its voters, and replaces hosts of the other sites. The first host of the cluster stays.
func loseSiteUnderChurn(t testing.TB, options simulator.Options, hourlyCount int, lag time.Duration, siteSizes ...int) *churn {
	options.HasFenceHook, options.IsLarge = true, true
	cluster, sites := simulator.NewBootstrapped(t, options, siteSizes...)
	lost := sites[len(sites)-1]
	newest := lost[0].Node.Replica.Epoch(lost[0].ID().Domain)
	for index, member := range lost {
		if index%5 > 0 || newest.IsRecentVoter(member.ID().Node) {
			member.Destroy()
		} else {
			member.AllocateNext()
		}
	}
	c := &churn{cluster: cluster, hosts: slices.Concat(sites[:len(sites)-1]...)[3:], interval: time.Hour / time.Duration(hourlyCount), lag: lag}
	c.replaceHost()
	cluster.RunFor(10 * time.Second)
	return c
}

func TestRecoveryFinishesWhileHostsAreReplaced(t *testing.T) {
	for hourlyCount, lag := range map[int]time.Duration{50: 20 * time.Second, 200: 8 * time.Second, 720: 0, 3600: 0} {
		c := loseSiteUnderChurn(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/22"}, hourlyCount, lag, 14, 14, 20)
		call := c.runRecovery()
		// At one replacement a second, few readings can be completed, so the duration has no fixed bound.
		for repeatCount := 0; hourlyCount == 3600 && call.Err != nil && repeatCount < 4; repeatCount++ {
			call = c.runRecovery()
		}
		require.NoError(t, call.Err, "%d an hour: %+v", hourlyCount, call.Result.Awaited)
		c.isStopped = true
		c.cluster.RunFor(time.Minute)
		requireAllSpace(t, c.cluster, c.cluster.Hosts[0])
	}
}

// Every reading lists a machine that never answers for it. Each could be a survivor that has passed its addresses on.
func TestRecoveryFinishesWhileEveryReadingListsADestroyedMachine(t *testing.T) {
	for _, hourlyCount := range []int{720, 3600} {
		c := loseSiteUnderChurn(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/22"}, hourlyCount, 8*time.Second, 14, 14, 20)
		err := c.runRecovery().Err
		knownbug.ExpectFailure(t, "K24, K1", err, "the recovery did not finish")
		require.ErrorIs(t, err, simulator.ErrRecoveryIncomplete)
		c.isStopped = true
		c.cluster.RunFor(time.Minute)
		requireAllSpace(t, c.cluster, c.cluster.Hosts[0])
	}
}

// A replacement has the name of a survivor that is cut off, and leaves at each stage of a step.
func TestDepartureOfANamesakeExcusesNoSurvivor(t *testing.T) {
	for delay := 10 * time.Second; delay < 14*time.Second; delay += 500 * time.Millisecond {
		cluster, a, survivors, _ := createLostQuorum(t, 1)
		cluster.Isolate(survivors[0])
		namesake := cluster.AddHost("a")
		namesake.Config.Name = survivors[0].Config.Name
		call := a[0].Recover()
		cluster.RunFor(delay)
		require.NoError(t, namesake.Leave().Wait().Err)
		requireWait(t, call, api.WaitSilentMachine, survivors[0].Config.Name)
	}
}

// Each repair takes 10 minutes, and begins before the previous one has ended.
func TestInventoryOfNamesFinishesWhileSomeHostIsAlwaysInRepair(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7, 3)
	a := sites[0]
	for index, repaired := range a[1:] {
		cluster.AfterFunc(time.Duration(index)*9*time.Minute, repaired.CutPower)
		cluster.AfterFunc(time.Duration(index)*9*time.Minute+10*time.Minute, repaired.Start)
	}
	simulator.DestroyHosts(sites[1]...)
	call := a[0].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, Timeout: time.Hour})
	require.True(t, cluster.RunUntil(11*time.Minute, func() bool { return call.IsDone }))
	require.NoError(t, call.Err)
	require.False(t, a[2].IsRunning())
	require.Zero(t, call.Result.LockedCount)
}

// While the command waits for the hidden quorum of a closed site, that quorum admits a new machine, which stays cut off.
func TestMachineThatJoinsAClosedSiteAfterTheBaselineLosesNoAddress(t *testing.T) {
	for _, isQuorumDestroyed := range []bool{false, true} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
		a, b := sites[0], sites[1]
		cluster.IsolateSite("b")
		require.Equal(t, []string{"b"}, a[0].CloseUnreachableDomains().Wait().Result.ClosedSites)
		call := a[0].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, Timeout: 90 * time.Second})
		cluster.RunFor(10 * time.Second)
		cluster.SetSeeds(a[0], b[0])
		joiner := cluster.AddHost("b")
		cluster.RunFor(30 * time.Second)
		require.Equal(t, 5, joiner.AllocateMany(5))
		if isQuorumDestroyed {
			simulator.DestroyHosts(b...)
		}
		cluster.ReplaceCuts(func() { cluster.Isolate(joiner) })
		requireWait(t, call, api.WaitSilentMachine, joiner.String())
		require.NotZero(t, a[0].Counters["recovery.baselines_replaced"])
		cluster.Heal()
		requireAllSpace(t, cluster, a[0])
	}
}

// A hidden quorum could retire a survivor and reissue what it had given away, so a survivor's free addresses stay with it until the release.
func TestSurvivorDonatesItsFreeAddressesOnlyAfterTheRelease(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	a[3].CutPower()
	requireWait(t, a[0].Recover(), api.WaitUnsettledMember, "a-3")
	a[0].AllocateMany(int(cluster.Block.Size()))
	require.Error(t, a[0].AllocateNext().Wait().Err)
	for _, survivor := range survivors {
		require.True(t, survivor.Node.Membership.IsEligible())
		free := survivor.Node.Allocator.CopySpace().Ready
		require.False(t, free.IsEmpty())
		free.AndNot(&survivor.Node.Ownership.CollectLocked().Bitmap)
		require.True(t, free.IsEmpty())
	}
	a[3].Start()
	requireAllSpace(t, cluster, a[0])
}

func TestSurvivorReportsTheRecipientOfAnExportThatTheClosureDropped(t *testing.T) {
	_, a, survivors, _ := createLostQuorum(t, 1)
	donor := survivors[0]
	require.Error(t, a[1].Claim(donor.Node.Allocator.CopySpace().Ready.Minimum()+5).Wait().Err)
	require.NoError(t, a[0].Recover().Wait().Err)
	donor.Reboot()
	require.Equal(t, []hostid.ID{a[1].ID()}, donor.Node.Membership.ListDroppedExportRecipients())
}

// BenchmarkLostSite measures the recovery in simulated time. Each iteration has its own seed.
func BenchmarkLostSite(b *testing.B) {
	for _, siteSizes := range [][]int{{90, 60, 30}, {900, 600, 300}} {
		for _, hourlyCount := range []int{50, 720, 3600} {
			for _, lag := range []time.Duration{0, 20 * time.Second} {
				b.Run(fmt.Sprintf("hosts=%d/hourly=%d/lag=%s", 2*siteSizes[0], hourlyCount, lag), func(b *testing.B) {
					var latencies []time.Duration
					for seed := uint64(1); b.Loop(); seed++ {
						call := loseSiteUnderChurn(b, simulator.Options{Seed: seed, CIDR: "10.32.0.0/16"}, hourlyCount, lag, siteSizes...).runRecovery()
						if latencies = append(latencies, call.Latency); call.Err != nil {
							b.Errorf("seed %d: %v: %+v", seed, call.Err, call.Result.Awaited)
						}
					}
					slices.Sort(latencies)
					b.ReportMetric(latencies[len(latencies)/2].Seconds(), "median-s")
					b.ReportMetric(slices.Max(latencies).Seconds(), "max-s")
				})
			}
		}
	}
}
