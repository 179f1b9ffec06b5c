package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/overlay/link"
)

func TestOnlyFramesThatReplicateStateAreBulk(t *testing.T) {
	for kind, isBulk := range map[link.FrameType]bool{link.FrameHello: false, link.FramePreamble: false, link.FrameMessage: false, link.FramePush: true, link.FrameWave: true, link.FrameQuery: true, link.FrameAnswer: true} {
		require.Equal(t, isBulk, new(Overlay).IsBulkFrame([]byte{kind}), "frame type %d", kind)
	}
	require.False(t, new(Overlay).IsBulkFrame(nil))
}
