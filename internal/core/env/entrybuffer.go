package env

import "slices"

// EntryBuffer holds entries that were encoded on the event loop, until another goroutine emits them.
type EntryBuffer struct {
	kinds    []EntryKind
	payloads [][]byte
}

// AddEntry is an Emit. It copies payload.
func (b *EntryBuffer) AddEntry(kind EntryKind, payload []byte) {
	b.kinds, b.payloads = append(b.kinds, kind), append(b.payloads, slices.Clone(payload))
}

// EmitEntries emits the entries in the order in which they were added.
func (b *EntryBuffer) EmitEntries(emit Emit) {
	for index, kind := range b.kinds {
		emit(kind, b.payloads[index])
	}
}
