package epoch

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
)

// uninspectedKey is the extension that lists the members whose last answer had Responder.NeedsInspection.
const uninspectedKey = 48

// NeedsInspection reports whether the member id may have had a locked address on an interface when it last answered.
func (e *Epoch) NeedsInspection(id hostid.ID) bool {
	return slices.Contains(decodeExtension[[]hostid.ID](e.Extensions, uninspectedKey), id)
}

func (e *Epoch) recordUninspected(poll *PollResult) {
	previous, next := decodeExtension[[]hostid.ID](e.Extensions, uninspectedKey), []hostid.ID{}
	for _, member := range e.Members {
		if responder, hasAnswered := poll.Responders[member.ID]; responder.NeedsInspection || (!hasAnswered && slices.Contains(previous, member.ID)) {
			next = append(next, member.ID)
		}
	}
	if !slices.Equal(previous, next) {
		e.Extensions = e.Extensions.Merge(codec.Extensions{uninspectedKey: codec.Encode(next)})
	}
}
