package request_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/request"
)

func TestAllocationIsCommittedOnlyByItsReply(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		f := newFixture(t)
		var deliver func(func() bool)
		outcome := f.startAllocation(request.Allocation{ID: "web", AwaitDelivery: func(value func(func() bool)) { deliver = value }})
		f.endAllSyncs()
		require.Equal(t, newSuccess("web"), outcome)
		deliver(func() bool { return isSent })
		require.Equal(t, isSent, f.isAllocated("web"))
		require.Equal(t, isSent, len(f.syncs) == 0, "a rollback must be synced")
	}
}

func TestReleasedClaimLeavesItsAddressToTheNext(t *testing.T) {
	f := newFixture(t)
	host, owner := f.hosts[0], f.hosts[1]
	offset := owner.Node.Allocator.CopySpace().Ready.Maximum()
	owner.Pause()
	f.lateEnds = new([]func())
	first := f.startAllocation(request.Allocation{ID: "first", IsClaim: true, Offset: offset})
	f.startRelease("first", nil)
	second := host.Claim(offset)
	f.cluster.AfterFunc(100*time.Millisecond, owner.Resume)
	require.NoError(t, second.Wait().Err)
	(*f.lateEnds)[0]()
	f.endAllSyncs()
	require.ErrorIs(t, first.Err, request.ErrSuperseded)
}
