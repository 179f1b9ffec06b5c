package netns

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// A search skips an indexed inode. The whole machine shares the inodes, so no test can rely on reusing one.
func TestScanForgetsTheInodeOfAnEndedNamespace(t *testing.T) {
	runIsolated(t, func() {
		namespace := netnstest.Create(t, "/run", "pod")
		reference, err := Identify(namespace.Path)
		require.NoError(t, err)
		scanner.TrackNamespace(reference)
		require.True(t, scanner.isIndexed(reference))
		namespace.Unmount()
		require.Eventually(t, func() bool { return scanner.index.applyEvents() == nil && !scanner.isIndexed(reference) }, time.Minute, time.Millisecond)
	})
}

// The descriptor stands for a closed socket that the kernel has yet to release. The
// clock of package synctest stands still while the kernel ends the namespace.
func TestThoroughScanWaitsForADeletedNamespaceToEnd(t *testing.T) {
	runIsolated(t, func() {
		namespace := netnstest.Create(t, "/run", "pod")
		namespace.AddInterface("10.32.0.2")
		require.Equal(t, 1, countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2"))
		descriptor, err := os.Open(namespace.Path)
		require.NoError(t, err)
		namespace.Unmount()
		synctest.Test(t, func(t *testing.T) {
			scans := make(chan Scan, 1)
			go func() { scans <- scanner.ReadNamespaces(Request{IsThorough: true}) }()
			time.Sleep(socketLingerTime / 2)
			require.NoError(t, descriptor.Close())
			runScript(t, "while ip netns list-id | grep -q nsid; do sleep 0.01; done")
			require.Zero(t, countNamespaces(t, <-scans, "10.32.0.2"))
		})
	})
}
