package pools

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/poolagent"
)

const (
	defaultPool, redPool = "pool:", "pool:red"
	refusal, unknown     = "may not use the pool", "is unknown"
)

var plannedPools = []api.PoolStatus{{Pool: api.Pool{Name: "red"}}}

func TestStartFollowsTheAPIServerInsteadOfAStaleWatch(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": "", "former": "red"}, declarations: formatDeclaration("red", "former")})
	require.Equal(t, defaultPool, n.startPod("shop", "1", ""))
	require.Equal(t, redPool, n.startPod("former", "2", ""))
	n.editObjects(func(o *objects) {
		o.annotations, o.declarations = map[string]string{"shop": "red", "former": "red"}, formatDeclaration("red", "shop")
	})
	require.Equal(t, redPool, n.startPod("shop", "3", ""))
	require.Contains(t, n.startPod("former", "4", ""), refusal)
	require.Equal(t, defaultPool, n.startPod("absent", "5", ""))
}

func TestOnlyAServedPodStartsWithoutTheAPIServer(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": "red", "plain": ""}, declarations: formatDeclaration("red", "shop")})
	n.stop()
	// No agent was asked for this pod.
	n.editObjects(func(o *objects) {
		o.status.Pools = plannedPools
		o.allocations = []api.Allocation{{ID: "cni/pods/abc/eth0", Pool: "red", Attributes: api.Attributes{Name: "earlier/web"}}}
		require.NoError(t, os.WriteFile(n.ResultDirectory+"/pods-abc-eth0", []byte(`{"cniArgs": [["K8S_POD_UID", "3"]]}`), 0o600))
	})
	n.startAgent()
	require.Eventually(t, func() bool { return len(loadServedPods(n.DataDirectory).podByKey) > 0 }, waitTimeout, pollInterval)
	n.waitForView(func(state *viewState) bool { return state.isWatchOpen })
	require.Equal(t, redPool, n.startPod("shop", "1", ""))
	require.Equal(t, defaultPool, n.startPod("plain", "2", ""))
	// The daemon lists no allocation for this pod, as after a refusal.
	require.Equal(t, defaultPool, n.startPod("failed", "5", ""))
	n.editObjects(func(o *objects) {
		o.allocations = []api.Allocation{
			{ID: "cni/pods/1/eth0", Pool: "red", Attributes: api.Attributes{Name: "shop/web"}},
			{ID: "cni/pods/2/eth0", Attributes: api.Attributes{Name: "plain/web"}},
		}
	})
	n.stopServer(func(o *objects) { o.isDown = true })
	require.Eventually(t, func() bool {
		return n.startPod("shop", "1", "") == redPool && n.startPod("plain", "2", "") == defaultPool
	}, waitTimeout, pollInterval)
	n.editObjects(func(o *objects) { o.allocations = nil })
	for range 2 {
		require.Equal(t, redPool, n.startPod("shop", "1", ""))
		require.Equal(t, defaultPool, n.startPod("plain", "2", ""))
		require.Equal(t, redPool, n.startPod("earlier", "3", ""))
		require.Contains(t, n.startPod("failed", "5", ""), unknown)
		for _, namespace := range []string{"shop", "plain", "earlier", "new"} {
			require.Contains(t, n.startPod(namespace, "4", ""), unknown, namespace)
			require.Contains(t, n.startPod(namespace, "", ""), unknown, namespace)
		}
		n.stop()
		n.startAgent()
	}
}

func TestAnnotationIsRefusedWhileNoPoolIsDeclared(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": "red", "plain": ""}, declarations: "[]"})
	require.Equal(t, defaultPool, n.startPod("plain", "1", ""))
	require.Zero(t, n.getObjects().readCount)
	require.Contains(t, n.startPod("shop", "2", ""), refusal)
	require.Contains(t, n.startPod("plain", "3", "red"), refusal)
}

func TestLargeAnnotationsRefuseOnlyTheirOwnPods(t *testing.T) {
	large := strings.Repeat("<", 250_000)
	n := startNode(t, objects{annotations: map[string]string{"a": large, "b": large, "shop": "red"}, declarations: formatDeclaration("red", "shop")})
	require.Contains(t, n.startPod("a", "1", ""), refusal)
	require.Contains(t, n.startPod("shop", "2", large), refusal)
	require.Equal(t, redPool, n.startPod("shop", "3", ""))
	require.Equal(t, defaultPool, n.startPod("plain", "4", ""))
}

func TestClusterWithoutPoolsNeedsNeitherTheAgentNorTheAPIServer(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": ""}, declarations: "[]"})
	socketPath := filepath.Join(n.RuntimeDirectory, poolagent.SocketName)
	require.NoError(t, os.Rename(socketPath, socketPath+".hidden"))
	// A plugin that found the agent absent would refuse this state.
	n.editObjects(func(o *objects) { o.status.State = "joining" })
	require.Equal(t, defaultPool, n.startPod("shop", "1", ""))
	n.editObjects(func(o *objects) { o.status.State = "serving" })
	require.NoError(t, os.Rename(socketPath+".hidden", socketPath))

	n.stopServer(func(o *objects) { o.isHung = true })
	require.Eventually(t, n.isUnresponsive.Load, waitTimeout, pollInterval)
	startTime := time.Now()
	require.Equal(t, defaultPool, n.startPod("shop", "2", ""))
	require.Less(t, time.Since(startTime), policyTimeout)

	// The peers report the first pool.
	n.editObjects(func(o *objects) { o.status.Pools = plannedPools })
	require.Contains(t, n.startPod("shop", "3", ""), unknown)
}

func TestFirstPoolAppliesBeforeTheWatchReturns(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": ""}, declarations: "[]"})
	n.stopServer(func(o *objects) { o.isDown = true })
	require.Equal(t, defaultPool, n.startPod("shop", "1", ""))
	n.editObjects(func(o *objects) {
		o.isDown, o.annotations, o.declarations = false, map[string]string{"shop": "red"}, formatDeclaration("red", "shop")
	})
	require.Equal(t, redPool, n.startPod("shop", "2", ""))
}

func TestRebootedNodeWithoutTheAPIServerWaitsForThePlanOfItsPeers(t *testing.T) {
	n := startNode(t, objects{declarations: "[]"})
	n.stopServer(func(o *objects) { o.isDown, o.status.State = true, "verifying" })
	time.AfterFunc(10*pollInterval, func() {
		n.editObjects(func(o *objects) { o.status.State, o.status.Pools = "serving", plannedPools })
	})
	require.Contains(t, n.startPod("shop", "1", ""), unknown)
}

func TestDaemonWithoutAnAgentServesOnlyAClusterWithoutPools(t *testing.T) {
	n := startNode(t, objects{declarations: "[]"})
	n.stop()
	require.Equal(t, defaultPool, n.startPod("shop", "1", ""))
	n.editObjects(func(o *objects) { o.status.Pools = plannedPools })
	require.Contains(t, n.startPod("shop", "1", ""), unknown)
}

func TestAbsentConfigMapDeclaresNothing(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": "red"}, declarations: formatDeclaration("red", "shop")})
	names, err := n.Daemon.ListDeclaredPools(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"red"}, names)
	n.editObjects(func(o *objects) { o.declarations = "" })
	_, err = n.Daemon.ListDeclaredPools(t.Context())
	require.ErrorContains(t, err, "404")
	require.Contains(t, n.startPod("shop", "1", ""), unknown)
	require.Equal(t, defaultPool, n.startPod("plain", "2", ""))
}

// A rollback to a revision without pools writes the same ConfigMap as a deletion of the last entry.
func TestEmptyDeclarationsWithdrawOnlyTheAccessToPools(t *testing.T) {
	n := startNode(t, objects{annotations: map[string]string{"shop": "red", "plain": ""}, declarations: formatDeclaration("red", "shop")})
	require.Equal(t, redPool, n.startPod("shop", "1", ""))
	n.editObjects(func(o *objects) { o.declarations = "[]" })
	require.Contains(t, n.startPod("shop", "2", ""), refusal)
	require.Equal(t, defaultPool, n.startPod("plain", "3", ""))
}

func TestStaleNodeChangesNoPool(t *testing.T) {
	n := startNode(t, objects{declarations: formatDeclaration("removed")})
	n.editObjects(func(o *objects) { o.isDown = true })
	require.Error(t, n.addDeclaredPools(t.Context()))
	require.Empty(t, n.getObjects().additions)

	n.editObjects(func(o *objects) { o.isDown, o.declarations = false, formatDeclaration("current") })
	n.ObserveStatus(n.getObjects().status)
	require.Eventually(t, func() bool { return n.getObjects().waitingCount == 1 }, waitTimeout, pollInterval)
	n.editObjects(func(o *objects) { o.isDown = true })
	require.Eventually(t, func() bool { return n.getObjects().waitingCount == 0 }, waitTimeout, pollInterval)
	require.Equal(t, "current", n.getObjects().additions[0].Name)
}

func TestPodWithoutAnAllocationExpires(t *testing.T) {
	served, expired := loadServedPods(t.TempDir()), time.Now().Add(-2*retentionDuration)
	served.podByKey = map[string]servedPod{"pods/shop/running": {UID: "1", useTime: expired}, "pods/shop/ended": {UID: "2", useTime: expired}}
	served.adoptAllocations([]api.Allocation{{ID: "cni/pods/abc/eth0", Attributes: api.Attributes{Name: "shop/running"}}}, t.TempDir(), time.Now())
	require.NoError(t, served.save())
	require.Len(t, served.podByKey, 1)
	require.Equal(t, "1", served.podByKey["pods/shop/running"].UID)
}
