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
		require.True(t, scanner.isIndexed(Reference{Inode: reference.Inode}))
		namespace.Unmount()
		require.Eventually(t, func() bool { return scanner.index.applyEvents() == nil && scanner.index.findEntry(reference) == nil }, time.Minute, time.Millisecond)
		require.False(t, scanner.isIndexed(Reference{Inode: reference.Inode}))
	})
}
