package supervisor

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheLockReturnsWhenItsNewHolderDies(t *testing.T) {
	directory := t.TempDir()
	openLock := func() *Lock {
		lock, err := OpenLock(directory)
		require.NoError(t, err)
		t.Cleanup(lock.Close)
		return lock
	}
	previous, next := openLock(), openLock()
	require.NoError(t, previous.TakeOver(t.Context(), time.Minute))
	require.False(t, previous.IsRequested())
	require.ErrorContains(t, next.TakeOver(t.Context(), time.Millisecond), "did not stop")

	resumed := make(chan struct{})
	go func() {
		defer close(resumed)
		assert.Eventually(t, previous.IsRequested, time.Minute, time.Millisecond)
		previous.Yield(context.Background(), time.Hour)
	}()
	require.NoError(t, next.TakeOver(t.Context(), time.Minute))
	select {
	case <-resumed:
		t.Fatal("two agents hold the lock")
	case <-time.After(2 * TickInterval):
	}
	next.Close()
	<-resumed
	require.Error(t, openLock().TakeOver(t.Context(), time.Millisecond))
}
