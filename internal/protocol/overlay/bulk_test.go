package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFramesThatReplicateStateAreBulk(t *testing.T) {
	for kind, isBulk := range map[frameType]bool{frameHello: false, framePreamble: false, frameMessage: false, framePush: true, frameQuery: true, frameAnswer: true} {
		require.Equal(t, isBulk, new(Overlay).IsBulkFrame([]byte{kind}), "frame type %d", kind)
	}
	require.False(t, new(Overlay).IsBulkFrame(nil))
}
