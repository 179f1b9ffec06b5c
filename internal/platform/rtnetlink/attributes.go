package rtnetlink

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Attributes is a sequence of netlink attributes. While a payload is built, it starts with the payload's header.
type Attributes []byte

// Add appends an attribute.
func (a Attributes) Add(kind uint16, value []byte) Attributes {
	a = binary.NativeEndian.AppendUint16(a, uint16(unix.SizeofRtAttr+len(value)))
	a = binary.NativeEndian.AppendUint16(a, kind)
	return appendPadding(append(a, value...))
}

// AddUint32 appends an integer attribute.
func (a Attributes) AddUint32(kind uint16, value uint32) Attributes {
	return a.Add(kind, binary.NativeEndian.AppendUint32(make([]byte, 0, 4), value))
}

// AddString appends a null-terminated attribute.
func (a Attributes) AddString(kind uint16, value string) Attributes {
	return a.Add(kind, append([]byte(value), 0))
}

// Find returns the value of the attribute of kind, or nil.
func (a Attributes) Find(kind uint16) Attributes {
	for len(a) >= unix.SizeofRtAttr {
		length := int(binary.NativeEndian.Uint16(a))
		if length < unix.SizeofRtAttr || length > len(a) {
			break
		}
		if binary.NativeEndian.Uint16(a[2:])&^unix.NLA_F_NESTED == kind {
			return a[unix.SizeofRtAttr:length]
		}
		a = a[min(len(a), (length+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1)):]
	}
	return nil
}

// FindUint32 returns zero if the attribute of kind is absent.
func (a Attributes) FindUint32(kind uint16) uint32 { return a.Find(kind).GetUint32(0) }

// FindAddress returns the zero address if the attribute of kind is absent.
func (a Attributes) FindAddress(kind uint16) netip.Addr {
	address, _ := netip.AddrFromSlice(a.Find(kind))
	return address
}

// GetUint32 returns the element at index of a value that is an array of integers, or zero.
func (a Attributes) GetUint32(index int) uint32 {
	if len(a) < 4*(index+1) {
		return 0
	}
	return binary.NativeEndian.Uint32(a[4*index:])
}

func appendPadding(data []byte) []byte {
	for len(data)%unix.RTA_ALIGNTO != 0 {
		data = append(data, 0)
	}
	return data
}
