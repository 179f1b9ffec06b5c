// Package codec is the CBOR encoding of peer messages and log entries. Structs
// use `cbor:"N,keyasint,omitempty"` tags and decoders ignore unknown keys, so a
// later release can add fields.
package codec

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder = mustBuild(cbor.CoreDetEncOptions().EncMode())
	// decoder accepts every string and every length that encoder writes, because a
	// log entry that it refuses prevents the daemon's start. The input's size bounds the lengths.
	decoder = mustBuild(cbor.DecOptions{
		MaxNestedLevels:  16,
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		UTF8:             cbor.UTF8DecodeInvalid,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
	}.DecMode())
)

// Encode returns the deterministic encoding of value. It panics if the type of
// value cannot be encoded, which is a programming error.
func Encode(value any) []byte { return mustBuild(encoder.Marshal(value)) }

// Decode parses data into the value that target points to. The result does not
// alias data. Pointers in the result may be nil.
func Decode(data []byte, target any) error {
	if err := decoder.Unmarshal(data, target); err != nil {
		return fmt.Errorf("decode %T: %w", target, err)
	}
	return nil
}

func mustBuild[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("codec: %v", err))
	}
	return value
}

// Raw is an encoded value, which Encode returns unchanged.
type Raw = cbor.RawMessage
