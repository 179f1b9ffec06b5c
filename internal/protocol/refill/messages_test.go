package refill_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/refilltest"
)

// The bodies are spelled out, so this test also fixes the wire format's kinds and keys.
func TestMalformedMessagesAreRejectedAndChangeNothing(t *testing.T) {
	cluster := refilltest.NewCluster(t, "10.32.0.0/24", 3)
	cluster.Options.IsLarge = true // Interception would wrap each body.
	cluster.Bootstrap()
	sender, receiver := cluster.Hosts[0], cluster.Hosts[1]
	self, other := ownership.Recipient{ID: sender.ID()}, ownership.Recipient{ID: cluster.Hosts[2].ID()}
	ownOffer, otherOffer := []any{self.ID.Domain, self.ID.Node, 1, 1, 1}, []any{other.ID.Domain, other.ID.Node, 1, 1, 1}
	outside := ring.Records{{Span: block.NewSpan(0, 300), Register: ring.Register{Version: ring.Version{Generation: 9}, Owner: self.ID, Author: self.ID}}}
	negative := []int{1, 1, 1, -1, 1, 1, 1, 1}
	type body = map[int]any
	type testCase struct {
		kindIndex messaging.Kind
		body      any
	}
	testCases := []testCase{
		{0, body{2: other}},
		{0, body{2: self, 7: body{2: [][]int{{0, 300}}}}},
		{1, body{3: otherOffer}},
		{1, body{2: outside, 3: ownOffer}},
		{6, body{1: other, 2: []any{[]any{refilltest.FindLowestFree(receiver), ""}}}},
		{6, body{1: self, 2: []any{[]any{refilltest.FindLowestFree(receiver), ""}, []any{uint32(math.MaxUint32), ""}}}},
		{6, body{1: self, 2: slices.Repeat([]any{[]any{refilltest.FindLowestFree(receiver), ""}}, 1025)}},
		{7, body{1: slices.Repeat([]any{[]any{1, "web"}}, 1025)}},
		{10, body{1: other}},
		{11, body{1: outside}},
		{11, body{2: []any{[]any{1, []any{[]int{0, 300}}}}}},
		{12, body{1: 3}},
		{12, body{2: negative}},
		{12, body{3: [][]int{{1, -1, 0, 0, 0, 0, 0}, {0, 0, 0, 0, 0, 0, 0}}}},
		{14, body{2: self, 3: 1, 8: 7}},
		{13, []any{negative}},
		{14, body{2: self, 3: 1, 4: 2}},
		{14, body{2: self, 3: 1, 5: 4}},
		{14, body{2: self, 3: 1, 12: [][]int{{0, 300}}}},
		{12, body{1: 5}},
		{12, body{4: body{2: -1}}},
		{15, body{2: -1}},
	}
	for _, kindIndex := range []messaging.Kind{0, 1, 2, 6, 7, 9, 10, 11, 12, 13, 14, 15} {
		testCases = append(testCases, testCase{kindIndex, "text"})
	}
	digest := receiver.Node.Replica.Ring().Digest()
	for index, current := range testCases {
		sender.Node.Overlay.Send(receiver.ID().Node, messaging.KindSpaceRequest+current.kindIndex, current.body)
		cluster.RunFor(refilltest.SettleTime)
		require.EqualValues(t, index+1, receiver.Counters["overlay.payloads_rejected"], "case %d", index)
		require.Equal(t, digest, receiver.Node.Replica.Ring().Digest(), "case %d", index)
	}
}
