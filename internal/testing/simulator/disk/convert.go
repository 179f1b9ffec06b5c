package disk

import "ringlet/internal/core/env"

// ConvertEntries returns an image with the result of convert for each entry. A nil result omits the entry.
func (i *Image) ConvertEntries(convert func(kind env.EntryKind, payload []byte) []byte) Image {
	var converted Image
	_ = i.replayEntries(func(kind env.EntryKind, payload []byte) error {
		if result := convert(kind, payload); result != nil {
			converted.appendEntry(kind, result)
		}
		return nil
	})
	return converted
}
