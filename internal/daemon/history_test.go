package daemon_test

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/daemon/daemontest"
)

// lineChannel blocks each write until the test reads it.
type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	var record struct{ Msg, Address, Name, ID string }
	err := json.Unmarshal(line, &record)
	c <- record.Msg + " " + record.Address + " " + record.Name + " " + record.ID
	return len(line), err
}

func TestHistoryNamesEachHolderWithoutBlockingARequest(t *testing.T) {
	lines := make(lineChannel)
	host := daemontest.NewHost(t, "a-1", "10.32.0.0/24")
	host.Config.HistoryHandler = slog.NewJSONHandler(lines, nil)
	host.Start().InitCluster()
	allocate := func(id string) string {
		var allocation api.Allocation
		require.NoError(t, host.Do(t.Context(), http.MethodPut, api.AllocationPrefix+id, api.Attributes{Name: "shop/" + id}, &allocation))
		return allocation.Address.String() + " shop/" + id + " " + id
	}
	web, database := allocate("web"), allocate("database")
	allocate("web")
	require.NoError(t, host.Release(t.Context(), "web"))
	require.NoError(t, host.Release(t.Context(), "unknown"))
	require.Equal(t, []string{"allocated " + web, "allocated " + database, "released " + web}, []string{<-lines, <-lines, <-lines})

	host.Stop()
	host.Start()
	require.Equal(t, "held "+database, <-lines)
}
