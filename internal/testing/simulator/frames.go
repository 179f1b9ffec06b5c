package simulator

import "ringlet/internal/core/env"

// queryFrameType is the first byte of the overlay's queries for epochs and records.
const queryFrameType = 5

// IgnoreQueries makes the running daemon answer no pull, as if it were overloaded.
// Records that it has not pushed then leave it only inside messages.
func (h *Host) IgnoreQueries() { h.transport.Handler = queryFilter{h.Node.Overlay} }

// AnswerQueries undoes IgnoreQueries.
func (h *Host) AnswerQueries() { h.transport.Handler = h.Node.Overlay }

type queryFilter struct{ env.DialHandler }

func (f queryFilter) HandleFrame(link env.LinkID, frame []byte) {
	if frame[0] != queryFrameType {
		f.DialHandler.HandleFrame(link, frame)
	}
}
