package logformat

import (
	"encoding/binary"
	"fmt"
)

// AppendEntry appends the encoding of one entry to entries.
func AppendEntry(entries []byte, kind uint8, payload []byte) []byte {
	entries = append(entries, kind)
	entries = binary.AppendUvarint(entries, uint64(len(payload)))
	return append(entries, payload...)
}

// VisitEntries calls visit for each encoded entry, and stops at the first
// error. Each payload aliases entries.
func VisitEntries(entries []byte, visit func(kind uint8, payload []byte) error) error {
	for len(entries) > 0 {
		kind := entries[0]
		length, lengthSize := binary.Uvarint(entries[1:])
		if lengthSize <= 0 || length > uint64(len(entries)-1-lengthSize) {
			return fmt.Errorf("%w: an entry of kind %d extends past its frame", ErrCorrupt, kind)
		}
		entries = entries[1+lengthSize:]
		if err := visit(kind, entries[:length:length]); err != nil {
			return err
		}
		entries = entries[length:]
	}
	return nil
}
