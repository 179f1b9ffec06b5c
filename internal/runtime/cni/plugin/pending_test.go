package plugin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/spool"
)

// The spooled release would otherwise free the address of the new container.
func TestAddDoesNotOvertakeASpooledRelease(t *testing.T) {
	daemon := startMockDaemon(t, http.StatusOK, allocationReply)
	require.NoError(t, spool.Locate(daemon.directory).Write(spool.Entry{ID: "cni/pods/web/eth0"}))
	output, exitStatus := runPlugin(daemon.formatConfig("", ""), nil)
	require.NotZero(t, exitStatus, output)
	require.Contains(t, output, "earlier DEL")
}
