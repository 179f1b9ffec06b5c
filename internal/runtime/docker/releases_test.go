package docker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestReleaseIsAmbiguousUnlessOnlyTheHolderCanHaveSentIt(t *testing.T) {
	state := releaseState{expectedIDs: map[block.Offset]string{}}
	require.True(t, state.consumeRelease(2, "first"), "the daemon has restarted")
	state.expectRelease(2, "first")
	state.expectRelease(2, "second")
	require.True(t, state.consumeRelease(2, "second"), "the release of first is outstanding")
	state.expectRelease(2, "third")
	require.False(t, state.consumeRelease(2, "third"))
}

func TestEachHolderHasOneDeferredReleaseAndShutdownAwaitsTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := Driver{releases: releaseState{deferred: map[block.Offset]deferredRelease{}}}
		released := make(chan string, 3)
		for index, id := range []string{"first", "first", "second"} {
			driver.releases.deferRelease(2, id, time.Duration(1+index)*time.Second, nil, func() { released <- id })
		}
		require.Equal(t, "first", <-released)
		synctest.Wait()
		driver.AwaitReleases()
		require.Len(t, released, 1)
		require.Equal(t, "second", <-released)
		synctest.Wait()
		require.Empty(t, driver.releases.deferred)
	})
}
