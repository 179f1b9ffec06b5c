// Package jsonlines decodes files that hold one JSON value per line.
package jsonlines

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
)

// maxLineBytes admits a history record that holds a ring of a million ranges.
const maxLineBytes = 256 << 20

// Decoder accepts CRLF line endings, blank lines and a UTF-8 byte order mark.
type Decoder struct {
	scanner    *bufio.Scanner
	lineNumber int
}

// NewDecoder returns a Decoder that reads from input.
func NewDecoder(input io.Reader) *Decoder {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxLineBytes)
	return &Decoder{scanner: scanner}
}

// DiscardUnterminatedLine makes the decoder ignore a last line that has no
// newline, as a killed writer leaves it. Call it before Decode.
func (d *Decoder) DiscardUnterminatedLine() {
	d.scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		return bufio.ScanLines(data, false)
	})
}

// Decode unmarshals the next non-blank line into value, or returns io.EOF.
func (d *Decoder) Decode(value any) error {
	for d.scanner.Scan() {
		d.lineNumber++
		line := bytes.TrimSpace(bytes.TrimPrefix(d.scanner.Bytes(), []byte("\ufeff")))
		if len(line) > 0 {
			return json.Unmarshal(line, value)
		}
	}
	if err := d.scanner.Err(); err != nil {
		return err
	}
	return io.EOF
}

// LineNumber returns the 1-based number of the line decoded last.
func (d *Decoder) LineNumber() int { return d.lineNumber }
