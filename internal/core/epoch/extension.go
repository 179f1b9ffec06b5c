package epoch

import (
	"bytes"
	"maps"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"ringlet/internal/core/codec"
)

// A key from codec.FirstExtensionKey on names the same field in a Delta and in an
// Epoch. A delta sets it, later epochs inherit it, and the checksum covers its
// bytes. So a host that does not know the field still stores and relays the same
// epoch as one that does.

// The plain types have the default encoding.
type (
	plainEpoch Epoch
	plainDelta Delta
)

// MarshalCBOR implements cbor.Marshaler.
func (e *Epoch) MarshalCBOR() ([]byte, error) {
	return codec.EncodeExtensible((*plainEpoch)(e), e.Extensions)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (e *Epoch) UnmarshalCBOR(data []byte) (err error) {
	e.Extensions, err = codec.DecodeExtensible(data, (*plainEpoch)(e))
	return err
}

// MarshalCBOR implements cbor.Marshaler.
func (d *Delta) MarshalCBOR() ([]byte, error) {
	return codec.EncodeExtensible((*plainDelta)(d), d.Extensions)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (d *Delta) UnmarshalCBOR(data []byte) (err error) {
	d.Extensions, err = codec.DecodeExtensible(data, (*plainDelta)(d))
	return err
}

// listChangedExtensions returns the extensions of next that differ from those of e.
func (e *Epoch) listChangedExtensions(next *Epoch) codec.Extensions {
	changed := maps.Clone(next.Extensions)
	maps.DeleteFunc(changed, func(key int, value cbor.RawMessage) bool { return bytes.Equal(value, e.Extensions[key]) })
	return changed
}

func hashExtensions(extensions codec.Extensions, seed uint64) uint64 {
	if len(extensions) == 0 {
		return seed
	}
	return xxh3.HashSeed(codec.Encode(extensions), seed)
}
