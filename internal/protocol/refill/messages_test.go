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
)

// The bodies are spelled out, so this test also fixes the wire format's kinds and keys.
func TestMalformedMessagesAreRejectedAndChangeNothing(t *testing.T) {
	cluster := newCluster(t, "10.32.0.0/24", 3)
	cluster.Options.IsLarge = true // Interception would wrap each body.
	cluster.Bootstrap()
	sender, receiver := cluster.Hosts[0], cluster.Hosts[1]
	self, other := ownership.Recipient{ID: sender.ID()}, ownership.Recipient{ID: cluster.Hosts[2].ID()}
	ownOffer, otherOffer := []any{self.ID.Domain, self.ID.Node, 1, 1, 1}, []any{other.ID.Domain, other.ID.Node, 1, 1, 1}
	outside := ring.Records{{Span: block.NewSpan(0, 300), Register: ring.Register{Version: ring.Version{Generation: 9}, Owner: self.ID, Author: self.ID}}}
	type body = map[int]any
	type testCase struct {
		kindIndex messaging.Kind
		body      any
	}
	testCases := []testCase{
		{0, body{2: other, 3: 10}},
		{1, body{3: otherOffer}},
		{1, body{2: outside, 3: ownOffer}},
		{3, otherOffer},
		{4, body{1: slices.Repeat([]any{ownOffer}, 65)}},
		{5, body{1: slices.Repeat([]any{[]int{0, 1, 1, 1}}, 1<<16+1)}},
		{6, body{1: other, 2: []any{[]any{findLowestFree(receiver), ""}}}},
		{6, body{1: self, 2: []any{[]any{findLowestFree(receiver), ""}, []any{uint32(math.MaxUint32), ""}}}},
		{6, body{1: self, 2: slices.Repeat([]any{[]any{findLowestFree(receiver), ""}}, 1025)}},
		{7, body{1: slices.Repeat([]any{[]any{1, "web"}}, 1025)}},
		{10, body{1: other}},
		{11, body{1: outside}},
	}
	for kindIndex := range messaging.Kind(12) {
		testCases = append(testCases, testCase{kindIndex, "text"})
	}
	digest := receiver.Node.Replica.Ring().Digest()
	for index, current := range testCases {
		sender.Node.Overlay.Send(receiver.ID().Node, messaging.SupplyKinds+current.kindIndex, current.body)
		cluster.RunFor(settleTime)
		require.EqualValues(t, index+1, receiver.Counters["overlay.payloads_rejected"], "case %d", index)
		require.Equal(t, digest, receiver.Node.Replica.Ring().Digest(), "case %d", index)
	}
}
