package rtnetlink

import (
	"encoding/binary"
	"iter"

	"golang.org/x/sys/unix"
)

// Values yields the value of each attribute of a list.
func (a Attributes) Values() iter.Seq[Attributes] {
	return func(yield func(Attributes) bool) {
		for rest := a; len(rest) >= unix.SizeofRtAttr; {
			length := int(binary.NativeEndian.Uint16(rest))
			if length < unix.SizeofRtAttr || length > len(rest) || !yield(rest[unix.SizeofRtAttr:length]) {
				return
			}
			rest = rest[min(len(rest), (length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1)):]
		}
	}
}
