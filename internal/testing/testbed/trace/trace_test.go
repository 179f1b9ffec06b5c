package trace

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const validHeader = `{"cidr":"10.32.0.0/12","hosts":[{"name":"a-001","site":"a"}]}` + "\n"

func copyTrace(output io.Writer, text string) error {
	reader, err := NewReader(strings.NewReader(text))
	if err != nil {
		return err
	}
	return Write(output, reader)
}

func TestEditedFileReadsLikeCleanFile(t *testing.T) {
	const event = `{"at_ms":1.5,"op":"allocate","host":"a-001","container":"web","address":"10.32.0.9"}`
	edited := "\ufeff" + strings.TrimSpace(validHeader) + "\r\n\r\n  " + strings.Replace(event, "allocate", "Allocate", 1)
	var output strings.Builder
	require.NoError(t, copyTrace(&output, edited))
	require.Equal(t, validHeader+event+"\n", output.String())
}

func TestInvalidTraceNamesLineAndCause(t *testing.T) {
	for _, c := range []struct{ text, expected string }{
		{"", "trace is empty"},
		{`{"hosts":[]}`, `line 1: header needs "cidr"`},
		{validHeader + `{"op":`, "line 2: unexpected end"},
		{validHeader + `{"op":"explode"}`, `line 2: unknown op "explode"`},
		{validHeader + `{"op":"kill","host":"b"}`, `names host "b"`},
		{validHeader + `{"op":"allocate","host":"a-001"}`, `needs "container"`},
		{validHeader + `{"op":"join","host":"a-001","site":"a"}`, "already exists"},
		{validHeader + `{"op":"restore_disk","host":"a-001"}`, "no earlier snapshot_disk"},
		{validHeader + `{"op":"partition","groups":[["a"],["a"]]}`, `lists "a" in groups 0 and 1`},
		{validHeader + `{"at_ms":5,"op":"heal"}` + "\n\n" + `{"at_ms":4,"op":"heal"}`, "line 4: at_ms 4"},
	} {
		require.ErrorContains(t, copyTrace(io.Discard, c.text), c.expected)
	}
}
