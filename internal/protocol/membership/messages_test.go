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
		{"decode", messaging.KindPoll, "text"},
		{"outside a block", messaging.KindWriteRequest, createExportRequest(peerID, 257)},
		{"not a host of domain", messaging.KindWriteRequest, createExportRequest(foreignID, 110)},
		{"requests the admission of", messaging.KindWriteRequest, admission},
		{"not an identity of that node", messaging.KindAnswer, answer{Host: introduction{ID: localID}}},
		{"describes host", messaging.KindAnswer, answer{Host: introduction{peerID, epoch.Responder{Description: &epoch.Member{ID: localID}}}}},
		{"checksum", messaging.KindProposal, proposal{Header: firstHeader, Value: codec.Encode(epoch.Delta{Domain: 1, Number: 2})}},
		{"exceeds the limit", messaging.KindDomainRequest, domainRequest{Site: string(make([]byte, 1025))}},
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
	relayed := codec.Encode(answer{Header: firstHeader, Ballot: ballot, Host: host})
	for kind, body := range map[messaging.Kind]any{
		messaging.KindWriteRequest:              request,
		messaging.KindWriteAcknowledgement:      writeAcknowledgement{firstHeader, []uint64{7}, peerID.Node, localID.Node, []writeAcknowledgement{{Header: firstHeader}}, 1},
		messaging.KindPoll:                      poll{firstHeader, ballot, true, 1},
		messaging.KindAnswer:                    answer{Header: firstHeader, Ballot: ballot, Host: host, Writes: writes, Vote: &paxos.Acceptor{Promised: ballot}, Abandoned: []hostid.ID{peerID}},
		messaging.KindMemberAnswer:              answer{Header: firstHeader, Ballot: ballot, Host: host, Records: request.Writes[0].Exports, Suspects: []hostid.Node{9}},
		messaging.KindProposal:                  h.createProposal(ballot),
		messaging.KindAcceptance:                acceptance{firstHeader, ballot, ballot, 1, 0},
		messaging.KindDelegation:                delegatedVote{Voter: peerID.Node, Header: firstHeader, Writes: writes},
		messaging.KindDelegationAcknowledgement: delegationKey{1, peerID.Node},
		messaging.KindNotice:                    notice{firstHeader, true, []hostid.ID{peerID}, nil, []hostid.ID{foreignID}, false, true, 0, []hostid.Node{fencedID.Node}},
		messaging.KindHeartbeat:                 heartbeat{firstHeader, ballot},
		messaging.KindSplitReport:               map[int]any{1: 1, 2: true, 6: []map[int]any{{1: 1, 4: 1}}},
		messaging.KindAnswerBatch:               answerBatch{firstHeader, waveID{Ballot: ballot, Number: 1}, []encodedAnswer{{Node: peerID.Node, Body: relayed}}, true},
		messaging.KindDomainRequest:             domainRequest{Site: "b"},
		messaging.KindLivenessRequest:           map[int]any{1: 1},
		messaging.KindLivenessAnswer:            map[int]any{1: 1, 2: host},
		messaging.KindRelease:                   release{1, 0},
	} {
		f.Add(uint8(kind), codec.Encode(body))
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		h := newMockHost(t)
		handler := h.handlers[messaging.Kind(kind)]
		if handler == nil {
			return
		}
		require.NoError(t, h.deliverMessage(localID, messaging.KindAnswer, answer{Header: firstHeader, Ballot: ballot, Vote: &paxos.Acceptor{Promised: ballot}}))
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
