package netns

import (
	"testing"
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
