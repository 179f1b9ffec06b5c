package trace

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"ringlet/internal/testing/testbed/jsonlines"
)

// Reader is a Source that decodes and validates JSON Lines.
type Reader struct {
	decoder   *jsonlines.Decoder
	header    Header
	validator *validator
}

// NewReader reads the header from input.
func NewReader(input io.Reader) (*Reader, error) {
	reader := &Reader{decoder: jsonlines.NewDecoder(input)}
	err := reader.decoder.Decode(&reader.header)
	if errors.Is(err, io.EOF) {
		return nil, errors.New(`trace is empty: the first line must hold "cidr" and "hosts"`)
	}
	if err == nil {
		reader.validator, err = newValidator(reader.header)
	}
	if err != nil {
		return nil, reader.addLineNumber(err)
	}
	return reader, nil
}

// Header returns the first line of the trace.
func (r *Reader) Header() Header { return r.header }

// ReadEvent returns the next event, or io.EOF.
func (r *Reader) ReadEvent() (Event, error) {
	var event Event
	err := r.decoder.Decode(&event)
	if errors.Is(err, io.EOF) {
		return Event{}, io.EOF
	}
	if err == nil {
		event.Op = Op(strings.ToLower(strings.TrimSpace(string(event.Op))))
		err = r.validator.validateEvent(event)
	}
	if err != nil {
		return Event{}, r.addLineNumber(err)
	}
	return event, nil
}

func (r *Reader) addLineNumber(err error) error {
	return fmt.Errorf("trace line %d: %w", r.decoder.LineNumber(), err)
}

// Write encodes all of source to output.
func Write(output io.Writer, source Source) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(source.Header()); err != nil {
		return err
	}
	for {
		event, err := source.ReadEvent()
		if errors.Is(err, io.EOF) {
			return buffered.Flush()
		}
		if err != nil {
			return err
		}
		if err := encoder.Encode(event); err != nil {
			return err
		}
	}
}
