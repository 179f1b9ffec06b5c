package gossip

import (
	"encoding/binary"
	"errors"

	"ringlet/internal/core/compact"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/overlay/link"
)

// Every host decodes and relays every wave with a cold cache, and CBOR's reflection then costs as much as the merge.
// So the body of a link.FrameWave has a fixed layout, in little-endian order:
//
//	8 bytes each  Base, ID, CoveredEnd, Batch.Checksum
//	4 bytes each  the number of Batch.Tables, the length of Batch.Rows
//	8 bytes each  the domain and the number of each table
//	the rest      Batch.Rows, then Sequences
//
// A wave without rows has no Batch.
const waveHeaderBytes, tableBytes = 40, 8

var errTruncatedWave = errors.New("the frame of a wave is truncated")

func encodeWaveFrame(header waveHeader, update compact.Update) []byte {
	var batch compact.Batch
	if update.Batch != nil {
		batch = *update.Batch
	}
	frame := make([]byte, 1, 1+waveHeaderBytes+tableBytes*len(batch.Tables)+len(batch.Rows)+len(update.Sequences))
	frame[0] = link.FrameWave
	for _, field := range [...]uint64{header.Base, header.ID, header.CoveredEnd, batch.Checksum} {
		frame = binary.LittleEndian.AppendUint64(frame, field)
	}
	frame = appendPair(frame, uint32(len(batch.Tables)), uint32(len(batch.Rows)))
	for _, table := range batch.Tables {
		frame = appendPair(frame, uint32(table.Domain), table.Number)
	}
	return append(append(frame, batch.Rows...), update.Sequences...)
}

func appendPair(frame []byte, first, second uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(frame, first), second)
}

// decodeWaveFrame returns the equivalent Push, which refers to the bytes of body.
func decodeWaveFrame(body []byte) (*Push, error) {
	if len(body) < waveHeaderBytes {
		return nil, errTruncatedWave
	}
	order, rest := binary.LittleEndian, body[waveHeaderBytes:]
	tableCount, rowByteCount := uint64(order.Uint32(body[32:])), uint64(order.Uint32(body[36:]))
	if tableCount*tableBytes+rowByteCount > uint64(len(rest)) {
		return nil, errTruncatedWave
	}
	// One allocation holds all three.
	decoded := &struct {
		push   Push
		header waveHeader
		batch  compact.Batch
	}{header: waveHeader{Base: order.Uint64(body), ID: order.Uint64(body[8:]), CoveredEnd: order.Uint64(body[16:])}}
	decoded.push.Wave = &decoded.header
	if rowByteCount > 0 {
		tables := make([]compact.Table, tableCount)
		for index := range tables {
			tables[index], rest = compact.Table{Domain: hostid.Domain(order.Uint32(rest)), Number: order.Uint32(rest[4:])}, rest[tableBytes:]
		}
		decoded.batch = compact.Batch{Tables: tables, Checksum: order.Uint64(body[24:]), Rows: rest[:rowByteCount]}
		decoded.push.Update = compact.Update{Batch: &decoded.batch, Sequences: rest[rowByteCount:]}
	}
	return &decoded.push, nil
}

func (p *pusher) handleWaveFrame(l *peerLink, body []byte) error {
	decoded, err := decodeWaveFrame(body)
	if err != nil {
		return err
	}
	return p.handlePush(l, decoded)
}
