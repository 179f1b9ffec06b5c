package containers

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostMirrorAtClusterVersion1IsNoReboot(t *testing.T) {
	runIsolated(t, nil, func() {
		const name, id = "a-1", "cni/pods/sandbox/eth0"
		host := newHost(t, nil, slices.Concat(fastCollection, []string{"--cidr", "10.32.0.0/23", "--name", name, "--listen", "127.0.0.1:0"})...)
		require.NoError(t, os.CopyFS(host.dataDirectory, os.DirFS("../compatibility/testdata/format-1/"+name)))
		host.runRinglet("adopt-state", "--data-dir", host.dataDirectory)
		host.startDaemon()
		host.runRinglet("confirm-state")
		host.waitUntilServing()
		host.runRinglet("allocate", id)

		// adopt-state removes the mirror too.
		require.NoError(t, os.Remove(host.runtimeDirectory+"/mirror/state.log"))
		host.restartDaemon()
		host.runRinglet("confirm-state")
		host.awaitCollections()
		require.Contains(t, host.listAllocations(), id)
	})
}
