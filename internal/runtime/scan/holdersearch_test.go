package scan

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScanFollowsABackgroundSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		successes := make(chan bool)
		searcher := holderSearcher{
			searchHolders: func() error { return nil }, backgroundRequests: make(chan struct{}, 1),
			beginSearch: func() func(bool) { return func(needsScan bool) { successes <- needsScan } },
		}
		searcher.requestSearch()
		searcher.requestSearch()
		go searcher.runSearches(t.Context().Done())
		require.True(t, <-successes)
	})
}

func TestSlowHolderSearchDelaysOnlyOneScanBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results, successes := make(chan error, 1), make(chan bool, 4)
		searcher := holderSearcher{
			searchHolders: func() error { return <-results }, requests: make(chan chan error, 1),
			beginSearch: func() func(bool) { return func(needsScan bool) { successes <- needsScan } },
		}
		go searcher.runSearches(t.Context().Done())
		startTime := time.Now()
		for range 5 {
			isPending, err := searcher.awaitSearch()
			require.NoError(t, err)
			require.True(t, isPending)
		}
		require.Equal(t, searchWaitTimeout, time.Since(startTime))

		results <- nil
		require.True(t, <-successes, "no scan has waited for this search")
		results <- io.EOF
		synctest.Wait()
		require.Empty(t, successes)

		results <- nil
		isPending, err := searcher.awaitSearch()
		require.NoError(t, err)
		require.False(t, isPending)
		require.False(t, <-successes)
	})
}

func TestScansFailUntilTheFirstSearchOnlyBesideAHiddenMacvlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results, isHidden := make(chan error), false
		searcher := holderSearcher{
			searchHolders: func() error { return <-results }, hasHiddenMacvlan: func() bool { return isHidden },
			requests: make(chan chan error, 1), beginSearch: func() func(bool) { return func(bool) {} },
		}
		go searcher.runSearches(t.Context().Done())
		defer close(results)
		_, err := searcher.awaitNeededSearch()
		require.NoError(t, err)
		isHidden = true
		_, err = searcher.awaitNeededSearch()
		require.ErrorIs(t, err, errHiddenMacvlan)
		results <- nil
		synctest.Wait()
		isPending, err := searcher.awaitNeededSearch()
		require.NoError(t, err)
		require.True(t, isPending)
	})
}
