package overlay

import "ringlet/internal/protocol/overlay/link"

// IsBulkFrame reports whether frame replicates state, at a cost that grows with the ring or its
// rate of change. No order or grant needs such a frame. It is safe for concurrent use.
func (*Overlay) IsBulkFrame(frame []byte) bool {
	return len(frame) > 0 && (frame[0] == link.FramePush || frame[0] == link.FrameWave || frame[0] == link.FrameQuery || frame[0] == link.FrameAnswer)
}
