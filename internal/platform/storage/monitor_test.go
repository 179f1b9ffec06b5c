package storage

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The data directory of an idle store is lost twice, and the machine reboots before any write.
func TestIdleStoreRestoresItsDataDirectory(t *testing.T) {
	for _, fault := range directoryFaults {
		t.Run(fault.name, func(t *testing.T) { checkIdleRestore(t, (*Store).MonitorDataDirectory, fault.script) })
	}
	t.Run("polling", func(t *testing.T) { checkIdleRestore(t, (*Store).PollDataDirectory, "mv data old") })
}

func checkIdleRestore(t *testing.T, monitor func(*Store, context.Context), script string) {
	t.Parallel()
	host := startHost(t)
	host.runScript("cp -a data original")
	host.saveEntries(3)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { monitor(host.store, ctx) })
	for range 2 {
		// A repair between two commands of the script could make the second one fail.
		host.store.acquireWriter()
		host.runScript("rm -rf backup old; cp -a original backup; " + script)
		host.store.releaseWriter()
		require.EventuallyWithT(t, host.checkDataDirectory, time.Minute, 10*time.Millisecond)
		time.Sleep(200 * time.Millisecond) // Lets the checks that the repair itself caused end.
	}
	cancel()
	running.Wait()
	host.rebootMachine()
	host.openStore(IntactWithoutMirror)
}

func (h *testHost) checkDataDirectory(t *assert.CollectT) {
	h.store.acquireWriter()
	defer h.store.releaseWriter()
	data, err := h.store.writer.InspectState(h.store.writer.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, h.store.Err())
	require.Empty(t, data.Cause, data.Reason)
	require.EqualValues(t, len(h.expected), data.Contents.State.Sequence)
}
