package verification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/testing/simulator"
)

// bootImageInMinority restores hosts[0] beside only hosts[1]. The image lacks its grants to hosts[2].
func bootImageInMinority(t *testing.T) (*simulator.Cluster, []*simulator.Host) {
	cluster, hosts := startCluster(t, 5)
	cluster.Isolate(hosts[1])
	cluster.RunFor(time.Minute)
	image := copyBeforeGrants(t, cluster, hosts[0], hosts[2])
	hosts[0].CutPower()
	cluster.ReplaceCuts(func() { cluster.Isolate(hosts[:2]...) })
	hosts[0].RestoreOldDisk(image)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	return cluster, hosts
}

func TestRefusedRecoveryConfirmsNoImage(t *testing.T) {
	t.Parallel()
	cluster, hosts := bootImageInMinority(t)
	require.ErrorIs(t, hosts[1].Recover().Wait().Err, simulator.ErrRecoveryIncomplete)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, hosts[0])
}

func TestForcedRecoveryConfirmsNoImage(t *testing.T) {
	t.Parallel()
	cluster, hosts := bootImageInMinority(t)
	simulator.DestroyHosts(hosts[3:]...)
	// Without hosts[0], the listed voters are no quorum.
	inventory := func() []string { return []string{hosts[1].Config.Name, hosts[2].Config.Name, hosts[0].Config.Name} }
	result := hosts[1].RecoverWith(simulator.RecoverOptions{ListMachines: inventory, IsForced: true, Timeout: time.Minute}).Wait()
	require.ErrorIs(t, result.Err, simulator.ErrRecoveryIncomplete)
	require.NotZero(t, hosts[1].Node.Replica.Closures().Count())
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, hosts[0])
}

func TestRecoveryConfirmsHostsThatReachOnlyAMinority(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 7)
	simulator.DestroyHosts(hosts[3:]...)
	rebootAfterLongDowntime(hosts[0])
	rebootAfterLongDowntime(hosts[1])
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	require.NoError(t, hosts[2].Recover().Wait().Err)
	require.NoError(t, hosts[0].AllocateNext().Wait().Err)
	require.NoError(t, hosts[1].AllocateNext().Wait().Err)
}

func TestRecoveryNamesAnUnconfirmedHostThatItsInventoryLacks(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 5)
	simulator.DestroyHosts(hosts[2:]...)
	rebootAfterLongDowntime(hosts[0])
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	result := hosts[1].RecoverWith(simulator.RecoverOptions{ListMachines: func() []string { return []string{hosts[1].Config.Name} }, Timeout: time.Minute}).Wait()
	require.Equal(t, []api.RecoverWait{{Reason: api.WaitUnlistedHost, Host: api.Host{Name: hosts[0].Config.Name, Site: hosts[0].Config.Site}}}, result.Result.Awaited)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Second)
}

func TestForcedRecoveryConfirmsAHostAfterTheOthersHaveAnsweredOneByOne(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 9)
	simulator.DestroyHosts(hosts[4:]...)
	hosts[0].CutPower()
	call := hosts[1].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: 10 * time.Minute})
	cluster.RunFor(2 * time.Minute)
	hosts[2].CutPower()
	rebootAfterLongDowntime(hosts[0])
	require.NoError(t, call.Wait().Err)
	require.NoError(t, hosts[0].AllocateNext().Wait().Err)
}
