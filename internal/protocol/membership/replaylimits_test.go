package membership

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/ring"
)

func TestReplayAcceptsAnyNumberOfUnreportedSpans(t *testing.T) {
	entry := unreportedEntry{IsWholeSet: true}
	for index := range uint32(maxLoggedSpanCount + 1) {
		entry.Spans = append(entry.Spans, block.NewSpan(2*index, 2*index+1))
	}
	h := newMockHost(t)
	require.NoError(t, h.Restore(entryUnreported, codec.Encode(entry)))
	require.Contains(t, h.unreported.listSpans(), block.NewSpan(10, 11))

	for _, span := range entry.Spans {
		h.unreported.unanswered.AddSpan(span)
	}
	// The library's default limit of array elements equals that of earlier releases.
	h.EmitSnapshot(func(_ env.EntryKind, payload []byte) { require.NoError(t, cbor.Wellformed(payload)) })
}

func TestReplayAcceptsAnExportOfADroppedBlock(t *testing.T) {
	h := newMockHost(t)
	end := h.replica.Plan().Size()
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: localID, Owner: peerID}
	write := quorumWrite{Token: 1, Exports: ring.Records{{Span: block.NewSpan(end, end+4), Register: register}}}
	require.NoError(t, h.Restore(entryExport, codec.Encode(storedWrite{Write: write})))
	require.Equal(t, write, h.exports.pending[0].write)
}
