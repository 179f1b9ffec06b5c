package daemon_test

import (
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/runtime/history"
)

func searchHistory(t *testing.T, host *daemontest.Host, request api.HistoryRequest) api.History {
	result, err := client.Post[api.History](t.Context(), host.Client, api.HistoryPath, request)
	require.NoError(t, err)
	return result
}

func TestAllocationKeepsItsStartThroughARestart(t *testing.T) {
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start().InitCluster()
	request := api.HistoryRequest{Address: host.MustAllocate("web")}
	before := searchHistory(t, host, request)
	host.Stop()
	host.Start().WaitUntilServing()
	after := searchHistory(t, host, request)
	require.True(t, after.IsComplete)
	require.Len(t, after.Allocations, 1)
	require.Equal(t, before.Allocations, after.Allocations)

	host.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(host.Config.Storage.DataDirectory, history.DirectoryName)))
	host.Start().WaitUntilServing()
	require.True(t, searchHistory(t, host, request).Allocations[0].MayBeOlder)
	request.At = before.Allocations[0].Start
	require.False(t, searchHistory(t, host, request).IsComplete)
}

func TestHistoryOfAHostThatHasLeftIsComplete(t *testing.T) {
	hosts := daemontest.StartCluster(t, "10.32.0.0/24", "a-1", "a-2", "a-3", "a-4")
	address := hosts[3].MustAllocate("web")
	require.NoError(t, hosts[3].Release(t.Context(), "web"))
	require.NoError(t, hosts[3].Do(t.Context(), http.MethodPost, api.LeavePath, api.Empty{}, &api.Empty{}))
	hosts[3].WaitForExit()
	result := searchHistory(t, hosts[0], api.HistoryRequest{Address: address})
	require.Empty(t, result.Gaps)
	require.Len(t, result.Allocations, 1)
	require.Equal(t, []string{"web", "a-4", api.AllocationReleased},
		[]string{result.Allocations[0].ID, result.Allocations[0].Host.Name, result.Allocations[0].State})
}

func TestUnwritableHistoryFailsNoStartAndIsIncomplete(t *testing.T) {
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start().InitCluster()
	host.Stop()
	directory := filepath.Join(host.Config.Storage.DataDirectory, history.DirectoryName)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	host.Start().WaitUntilServing()
	require.False(t, searchHistory(t, host, api.HistoryRequest{Address: host.MustAllocate("web")}).IsComplete)
}

func TestRefusedStartIsExplainedOnAnotherHost(t *testing.T) {
	hosts := daemontest.StartCluster(t, "10.32.0.0/24", "a-1", "a-2")
	var holder api.Allocation
	require.NoError(t, hosts[0].Do(t.Context(), http.MethodPut, api.AllocationPrefix+"db", api.Attributes{Name: "shop/database"}, &holder))
	address := holder.Address
	body := api.AllocationRequest{Address: &address, Attributes: api.Attributes{Name: "shop/web"}}
	require.Error(t, hosts[1].Do(t.Context(), http.MethodPut, api.AllocationPrefix+"web", body, &api.Allocation{}))
	diagnoses := searchHistory(t, hosts[0], api.HistoryRequest{Name: "shop/web"}).Diagnoses
	require.Len(t, diagnoses, 1)
	require.Equal(t, api.AddressInUse, diagnoses[0].Code)
	require.Contains(t, diagnoses[0].Cause, "shop/database")
	require.Equal(t, "a-2", diagnoses[0].Host.Name)
	require.Positive(t, diagnoses[0].Peers)
	require.LessOrEqual(t, diagnoses[0].Peers+diagnoses[0].Disk+diagnoses[0].Gate, diagnoses[0].Total)
}

func TestInvalidHistoryRequestsAreRefused(t *testing.T) {
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start().InitCluster()
	address := netip.MustParseAddr("10.32.0.9")
	for expected, request := range map[string]api.HistoryRequest{
		"either":        {Address: address, Name: "web"},
		"in the future": {Address: address, At: time.Now().Add(time.Hour)},
		"outside":       {Address: netip.MustParseAddr("10.33.0.9")},
	} {
		_, err := client.Post[api.History](t.Context(), host.Client, api.HistoryPath, request)
		require.ErrorContains(t, err, expected)
	}
}

func TestHostWithoutAClusterRefusesToSearchTheHistory(t *testing.T) {
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24").Start()
	_, err := client.Post[api.History](t.Context(), host.Client, api.HistoryPath, api.HistoryRequest{Name: "web"})
	daemontest.RequireCode(t, api.NotReady, err)
}
