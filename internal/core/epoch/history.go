package epoch

import "ringlet/internal/core/codec"

const (
	// HistoryLength is the least number of its latest entries that a history keeps.
	HistoryLength = 8192

	historyChunkSize  = 32
	historyChunkCount = HistoryLength/historyChunkSize + 1
)

// history is a ring buffer in the extensions of an epoch. Its value is the key of the next entry's index.
// The historyChunkCount keys after it hold the chunks, so a delta carries only the changed one.
type history[Entry any] int

// decodeExtension returns the zero value if the extension is absent or malformed.
func decodeExtension[T any](extensions codec.Extensions, key int) (value T) {
	if encoded := extensions[key]; encoded == nil || codec.Decode(encoded, &value) != nil {
		return *new(T)
	}
	return value
}

func (h history[Entry]) listEntries(e *Epoch) (entries []Entry) {
	for key := int(h) + 1; key <= int(h)+historyChunkCount && e.Extensions[key] != nil; key++ {
		entries = append(entries, decodeExtension[[]Entry](e.Extensions, key)...)
	}
	return entries
}

func (h history[Entry]) appendEntry(e *Epoch, entry Entry) {
	index := int(decodeExtension[uint16](e.Extensions, int(h))) % (historyChunkCount * historyChunkSize)
	key := int(h) + 1 + index/historyChunkSize
	chunk := decodeExtension[[]Entry](e.Extensions, key)
	chunk = append(chunk[:min(len(chunk), index%historyChunkSize)], entry)
	e.Extensions = e.Extensions.Merge(codec.Extensions{int(h): codec.Encode(index + 1), key: codec.Encode(chunk)})
}
