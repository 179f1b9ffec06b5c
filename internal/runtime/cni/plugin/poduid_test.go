package plugin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
)

func TestPodUIDReachesTheHistory(t *testing.T) {
	const uid = "5c1f8e2a-0b7d-4c52-9d1e-3f6a7b8c9d0e"
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start().InitCluster()
	config := mockDaemon{directory: host.Config.Storage.RuntimeDirectory}.formatConfig("", "")
	for id, argument := range map[string]string{"web": uid, "other": uid + "\r\nContent-Length: 0"} {
		requireResult(t, config, environment{"CNI_CONTAINERID": id, "CNI_ARGS": "IgnoreUnknown=1;K8S_POD_UID=" + argument})
	}
	history, err := client.Post[api.History](t.Context(), host.Client, api.HistoryPath, api.HistoryRequest{Name: uid})
	require.NoError(t, err)
	require.Len(t, history.Allocations, 1)
	require.Equal(t, "cni/pods/web/eth0", history.Allocations[0].ID)
}
