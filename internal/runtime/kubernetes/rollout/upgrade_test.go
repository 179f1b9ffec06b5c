package rollout

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func newStatus(state, storageError string, neighborCount int) (status api.Status) {
	status.State, status.StorageError, status.NeighborCount = state, storageError, neighborCount
	return status
}

func TestOnlyALossOfServiceOrOfAllPeersIsARegression(t *testing.T) {
	connected, alone := newStatus("serving", "", 1), newStatus("serving", "", 0)
	waiting, failing := newStatus("waiting", "", 1), newStatus("serving", "disk full", 1)
	for _, pair := range [][2]api.Status{{waiting, {}}, {connected, waiting}, {connected, failing}, {connected, alone}} {
		require.Error(t, findRegression(pair[0], pair[1]), "%+v", pair)
	}
	for _, pair := range [][2]api.Status{{}, {alone, alone}, {waiting, alone}, {failing, waiting}, {newStatus("serving", "", 5), connected}} {
		require.NoError(t, findRegression(pair[0], pair[1]), "%+v", pair)
	}
}

func TestUpgradeRetryDelayDoublesUpToAnHour(t *testing.T) {
	local := Pod{Logger: slog.New(slog.DiscardHandler)}
	for _, seconds := range []int{30, 60, 120, 240, 480, 960, 1920, 3600, 3600} {
		local.RecordFailure(os.ErrInvalid)
		require.Equal(t, time.Duration(seconds)*time.Second, local.RetryDelay)
	}
}
