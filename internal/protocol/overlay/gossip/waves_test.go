package gossip

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// recordingTransport stores the body of every push. Its other methods panic.
type recordingTransport struct {
	env.Transport
	pushBodies [][]byte
}

func (r *recordingTransport) Send(_ env.LinkID, frame []byte, _ uint64) {
	if frame[0] == link.FramePush {
		r.pushBodies = append(r.pushBodies, frame[1:])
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
	require.Empty(t, transport.pushBodies, "the summary has named the head")

	// Another peer supplies a wave that includes the whole ring of the root.
	pulled := records.generateRecord(p.State, localID)
	require.NoError(t, p.State.MergeRecords(pulled, child.ID+1))
	pulledHead := p.State.Ring().Digest()
	p.State.RecordIncludedWave(pulledHead)
	p.waves.startWave()
	p.waves.startWave()
	require.Len(t, transport.pushBodies, 1)
	require.NoError(t, link.DecodeAndHandle(child, transport.pushBodies[0], func(_ *peerLink, body *Push) error {
		require.Equal(t, &waveHeader{Base: pulledHead, ID: pulledHead}, body.Wave)
		return nil
	}))
}
