package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

func TestMalformedMessageChangesNothing(t *testing.T) {
	admission := writeRequest{Header: firstHeader, Sender: peerID, Writes: []quorumWrite{{Admission: &epoch.Member{ID: foreignID}}}}
	for _, test := range []struct {
		expected string
		kind     messaging.Kind
		body     any
	}{
		{"decode", kindPoll, "text"},
		{"outside a block", kindWriteRequest, createExportRequest(peerID, 257)},
		{"not a host of domain", kindWriteRequest, createExportRequest(foreignID, 110)},
		{"requests the admission of", kindWriteRequest, admission},
		{"not an identity of that node", kindAnswer, answer{Host: introduction{ID: localID}}},
		{"describes host", kindLivenessAnswer, LivenessAnswer{Host: introduction{peerID, epoch.Responder{Description: &epoch.Member{ID: localID}}}}},
		{"checksum", kindProposal, proposal{Header: firstHeader, Value: codec.Encode(epoch.Delta{Domain: 1, Number: 2})}},
		{"exceeds the limit", kindDomainRequest, domainRequest{Site: string(make([]byte, 1025))}},
	} {
		h := newMockHost(t)
		entryCount := len(h.entries)
		require.ErrorContains(t, h.deliverMessage(peerID, test.kind, test.body), test.expected)
		require.Len(t, h.entries, entryCount)
		require.Empty(t, h.sent)
	}
}

// FuzzMessage checks that no message causes a panic, that a refused one changes
// nothing, and that the log can be replayed after an accepted one.
func FuzzMessage(f *testing.F) {
	h := newMockHost(f)
	ballot, request := h.domains.getDomain(1).coordinator.round.proposer.Ballot(), createExportRequest(peerID, 110)
	host := introduction{peerID, epoch.Responder{Description: &epoch.Member{ID: peerID, Name: "peer"}}}
	writes := []storedWrite{{firstHeader, request.Writes[0]}, {firstHeader, quorumWrite{Admission: &epoch.Member{ID: hostid.ID{Domain: 1, Epoch: 1, Node: 9}}}}}
	for kind, body := range map[messaging.Kind]any{
		kindWriteRequest:         request,
		kindWriteAcknowledgement: writeAcknowledgement{firstHeader, []uint64{7}, peerID.Node, localID.Node},
		kindPoll:                 poll{firstHeader, ballot, true, true},
		kindAnswer:               answer{firstHeader, ballot, host, writes, &paxos.Acceptor{Promised: ballot}, []hostid.ID{peerID}},
		kindProposal:             h.createProposal(ballot),
		kindAcceptance:           acceptance{firstHeader, ballot, ballot},
		kindNotice:               notice{firstHeader, true, []hostid.ID{peerID}, true},
		kindHeartbeat:            heartbeat{firstHeader, ballot},
		kindSplitReport:          splitReport{1, true},
		kindResume:               resume{},
		kindDomainRequest:        domainRequest{Site: "b"},
		kindLivenessRequest:      livenessRequest{1, &FreezeRequest{ballot, []hostid.Domain{1}, []hostid.ID{peerID}, []uint64{1}}},
		kindLivenessAnswer:       LivenessAnswer{Host: host, Writes: writes},
	} {
		f.Add(uint8(kind), codec.Encode(body))
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		h := newMockHost(t)
		handler := h.handlers[messaging.Kind(kind)]
		if handler == nil {
			return
		}
		require.NoError(t, h.deliverMessage(localID, kindAnswer, answer{Header: firstHeader, Ballot: ballot, Vote: &paxos.Acceptor{Promised: ballot}}))
		entryCount := len(h.entries)
		if handler(peerID.Node, payload) != nil {
			require.Len(t, h.entries, entryCount)
			require.Empty(t, h.sent)
		}
		for h.scheduler.RunNext(5 * time.Second) {
			require.Less(t, h.scheduler.StepCount(), uint64(1000), "the host must not loop")
		}
		newMockHost(t, h.entries...)
	})
}
