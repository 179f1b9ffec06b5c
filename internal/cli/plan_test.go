package cli_test

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
)

func TestExitCodeDistinguishesAnUnconfirmedPlanChangeFromARefusedOne(t *testing.T) {
	t.Parallel()
	for cause, expectedExitCode := range map[advice.Cause]int{advice.CauseNoQuorum: 1, advice.CausePlanUnconfirmed: 2} {
		// The path of t.TempDir may exceed the limit of a socket address.
		directory, err := os.MkdirTemp("", "ringlet")
		require.NoError(t, err)
		t.Cleanup(func() { os.RemoveAll(directory) })
		listener, err := net.Listen("unix", filepath.Join(directory, "ringlet.sock"))
		require.NoError(t, err)
		go func() {
			_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(http.StatusConflict)
				_ = json.NewEncoder(writer).Encode(api.NewRefusal(api.OperationFailed, cause, "mock refusal"))
			}))
		}()
		require.Contains(t, runCommand(t, expectedExitCode, "block", "add", "10.48.0.0/12", "--runtime-dir", directory, "--config", os.DevNull), "mock refusal")
		require.NoError(t, listener.Close())
	}
}
