package epoch_test

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

const (
	blockSize               = 1024
	ownDomain hostid.Domain = 1
)

func createID(node int) hostid.ID { return hostid.ID{Domain: ownDomain, Node: hostid.Node(node)} }

func createForeignID(domain hostid.Domain, node int) hostid.ID {
	return hostid.ID{Domain: domain, Node: hostid.Node(node)}
}

func createMember(id hostid.ID) *epoch.Member {
	return &epoch.Member{ID: id, Name: fmt.Sprintf("host-%d", id.Node), Endpoint: "192.0.2.1:7946", MachineID: id.Node.String()}
}

func createRecord(first, end block.Offset, version ring.Version, author, owner hostid.ID) ring.Record {
	return ring.Record{Span: block.NewSpan(first, end), Register: ring.Register{Version: version, Author: author, Owner: owner}}
}

// history runs the rounds of one domain without a network.
type history struct {
	*epoch.Epoch
	t    require.TestingT
	ring *ring.Ring
}

// newHistory starts with the founders createID(1) to createID(founderCount).
func newHistory(t require.TestingT, founderCount int, borrowable ...hostid.ID) *history {
	var founders []*epoch.Member
	for index := range founderCount {
		founders = append(founders, createMember(createID(index+1)))
	}
	first := epoch.NewFirst(ownDomain, "a", founders, borrowable)
	require.NoError(t, first.Validate(blockSize))
	return &history{first, t, ring.New(blockSize)}
}

// createPoll returns a poll that all active members answer, except silent.
func (h *history) createPoll(silent ...hostid.ID) *epoch.PollResult {
	poll := &epoch.PollResult{Responders: map[hostid.ID]epoch.Responder{}, Evidence: map[hostid.ID]bool{}, Checkpoint: h.ring}
	for _, member := range h.Members {
		if member.State == epoch.Active && !slices.Contains(silent, member.ID) {
			poll.Responders[member.ID] = epoch.Responder{}
		}
	}
	return poll
}

// decideRound advances by one epoch, and checks that its encoded delta reproduces it.
func (h *history) decideRound(poll *epoch.PollResult) {
	expected := h.ComputeNext(poll)
	require.NoError(h.t, expected.Validate(blockSize))
	var delta epoch.Delta
	require.NoError(h.t, codec.Decode(codec.Encode(h.ComputeDelta(expected)), &delta))
	actual, err := h.ApplyDelta(&delta, blockSize)
	require.NoError(h.t, err)
	require.Equal(h.t, expected, actual)
	h.Epoch = actual
	h.ring.Merge(actual.Records...)
}

func (h *history) runRound(silent ...hostid.ID) { h.decideRound(h.createPoll(silent...)) }

func (h *history) fenceMembers(ids ...hostid.ID) {
	poll := h.createPoll(ids...)
	for _, id := range ids {
		poll.Evidence[id] = true
	}
	h.decideRound(poll)
}

func (h *history) assignRange(first, end block.Offset, owner hostid.ID) {
	h.ring.Merge(createRecord(first, end, ring.Version{Generation: 1}, hostid.NewPoolID(ownDomain), owner))
}

func (h *history) getMemberInterval(id hostid.ID) [2]uint32 {
	interval := h.GetInterval(h.FindMember(id))
	return [2]uint32{interval.LastAnswered, interval.LastEligible}
}
