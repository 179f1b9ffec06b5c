package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/compact"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// recordingTransport stores the body of every wave. Its other methods panic.
type recordingTransport struct {
	env.Transport
	waveBodies [][]byte
}

func (r *recordingTransport) Send(_ env.LinkID, frame []byte, _ uint64) {
	if frame[0] == link.FrameWave {
		r.waveBodies = append(r.waveBodies, frame[1:])
	}
}

// N470: the head of a restarted root is its newest checkpoint, so a pull can change it without a wave.
func TestRestartedRootAnnouncesAPulledWaveToItsChild(t *testing.T) {
	t.Parallel()
	p, child := startIdleLink(t, replica.MaxVersion)
	transport := &recordingTransport{}
	p.links.Transport = transport
	child.isChild, p.links.gossipPeers = true, []*peerLink{child}
	var records recordGenerator
	require.NoError(t, p.State.WriteRecords(records.generateRecord(p.State, localID)))
	p.State.RecordIncludedWave(p.State.Ring().Digest())
	p.waves.pushes.sendSummary(child)
	p.waves.startWave()
	require.Empty(t, transport.waveBodies, "the summary has named the head")

	// Another peer supplies a wave that includes the whole ring of the root.
	pulled := records.generateRecord(p.State, localID)
	require.NoError(t, p.State.MergeRecords(pulled, child.ID+1))
	pulledHead := p.State.Ring().Digest()
	p.State.RecordIncludedWave(pulledHead)
	p.waves.startWave()
	p.waves.startWave()
	require.Len(t, transport.waveBodies, 1)
	body, err := decodeWaveFrame(transport.waveBodies[0])
	require.NoError(t, err)
	require.Equal(t, &Push{Wave: &waveHeader{Base: pulledHead, ID: pulledHead}}, body)
}

func TestWaveFrameKeepsEveryFieldAndRejectsTruncation(t *testing.T) {
	t.Parallel()
	header := waveHeader{Base: 1 << 63, ID: 2, CoveredEnd: 3}
	batch := compact.Batch{Tables: []compact.Table{{Domain: 4, Number: 5}, {Domain: 1 << 31, Number: 7}}, Checksum: 8, Rows: []byte{9, 10}}
	update := compact.Update{Batch: &batch, Sequences: []byte{11}}
	body := encodeWaveFrame(header, update)[1:]
	decoded, err := decodeWaveFrame(body)
	require.NoError(t, err)
	require.Equal(t, &Push{Update: update, Wave: &header}, decoded)
	for length := range len(body) - len(update.Sequences) {
		_, err := decodeWaveFrame(body[:length])
		require.ErrorIs(t, err, errTruncatedWave)
	}
}
