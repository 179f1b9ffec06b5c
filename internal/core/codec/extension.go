package codec

import (
	"errors"
	"fmt"
	"maps"

	"github.com/fxamacker/cbor/v2"
)

// FirstExtensionKey is the least key that DecodeExtensible keeps without knowing it.
const FirstExtensionKey = 32

// Extensions holds the encoded fields of a struct that a later release has added.
// It is immutable.
type Extensions map[int]cbor.RawMessage

var strictDecoder = func() cbor.DecMode {
	options := decoder.DecOptions()
	options.ExtraReturnErrors = cbor.ExtraDecErrorUnknownField
	return mustBuild(options.DecMode())
}()

// DecodeExtensible is Decode for replicated structs, of which no field may be
// dropped. It returns the fields from FirstExtensionKey on if target lacks any of
// them. Any other unknown key, at any depth, is an error.
func DecodeExtensible(data []byte, target any) (Extensions, error) {
	err := strictDecoder.Unmarshal(data, target)
	if !errors.As(err, new(*cbor.UnknownFieldError)) {
		return nil, err
	}
	var known Extensions
	if err := decoder.Unmarshal(data, &known); err != nil {
		return nil, err
	}
	extensions := maps.Clone(known)
	maps.DeleteFunc(extensions, func(key int, _ cbor.RawMessage) bool { return key < FirstExtensionKey })
	maps.DeleteFunc(known, func(key int, _ cbor.RawMessage) bool { return key >= FirstExtensionKey })
	if err := strictDecoder.Unmarshal(Encode(known), target); err != nil {
		return nil, fmt.Errorf("%w; a later release may have written it", err)
	}
	return extensions, nil
}

// EncodeExtensible reverses DecodeExtensible.
func EncodeExtensible(value any, extensions Extensions) ([]byte, error) {
	data, err := encoder.Marshal(value)
	if err != nil || len(extensions) == 0 {
		return data, err
	}
	var fields Extensions
	if err := decoder.Unmarshal(data, &fields); err != nil {
		return nil, err
	}
	return encoder.Marshal(fields.Merge(extensions))
}

// Merge returns the fields of e and of newer, which takes precedence.
func (e Extensions) Merge(newer Extensions) Extensions {
	if len(newer) == 0 {
		return e
	}
	merged := make(Extensions, len(e)+len(newer))
	maps.Copy(merged, e)
	maps.Copy(merged, newer)
	return merged
}
