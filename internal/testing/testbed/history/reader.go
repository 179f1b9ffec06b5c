package history

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/klauspost/compress/zstd"

	"ringlet/internal/testing/testbed/jsonlines"
)

func isCompressed(path string) bool { return strings.HasSuffix(strings.ToLower(path), ".zst") }

// ReadFile calls visit with each record of the history at path. A truncated
// file, as a killed writer leaves it, yields its complete records. The first
// record has a Run, and every record that is not a request has a Detail.
func ReadFile(path string, visit func(Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var input io.Reader = file
	if isCompressed(path) {
		decompressor, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		defer decompressor.Close()
		input = decompressor
	}
	decoder := jsonlines.NewDecoder(input)
	decoder.DiscardUnterminatedLine()
	if err := visitRecords(decoder, visit); err != nil {
		return fmt.Errorf("history %s line %d: %w", path, decoder.LineNumber(), err)
	}
	return nil
}

func visitRecords(decoder *jsonlines.Decoder, visit func(Record) error) error {
	for isFirst := true; ; isFirst = false {
		var record Record
		err := decoder.Decode(&record)
		isAtEnd := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err != nil && !isAtEnd {
			return err
		}
		if record.Detail == nil && !record.Op.IsRequest() {
			record.Detail = &Detail{}
		}
		if isFirst != (record.Op == Begin) || (isFirst && record.Run == nil) {
			return fmt.Errorf(`got op %q: the first record, and no other, must have op %q and a "run"`, record.Op, Begin)
		}
		if isAtEnd {
			return nil
		}
		if err := visit(record); err != nil {
			return err
		}
	}
}
