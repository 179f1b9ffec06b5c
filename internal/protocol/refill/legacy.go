package refill

import (
	"cmp"
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// This file translates between orders and the direct requests of commit 4c224661, whose
// orders have no filter. Nothing in it is used from cluster version 5 on.

// spaceRequest is an order to a donor.
type spaceRequest struct {
	ID             uint32              `cbor:"1,keyasint,omitempty"`
	Recipient      ownership.Recipient `cbor:"2,keyasint"`
	Count          int                 `cbor:"3,keyasint,omitempty"`
	UrgentCount    int                 `cbor:"4,keyasint,omitempty"`
	Filter         addressFilter       `cbor:"7,keyasint,omitzero"`
	SamplingPeriod uint32              `cbor:"8,keyasint,omitempty"`
}

type addressFilter struct {
	Spans         []block.Span `cbor:"2,keyasint,omitempty"`
	AcceptsPinned bool         `cbor:"3,keyasint,omitempty"`
}

type spaceReply struct {
	ID        uint32            `cbor:"1,keyasint,omitempty"`
	Records   ring.Records      `cbor:"2,keyasint,omitempty"`
	Remaining offer             `cbor:"3,keyasint"`
	Delays    []allocator.Delay `cbor:"5,keyasint,omitempty"`
}

// offer is the inventory in a spaceReply, and the answer to a query.
type offer struct {
	_                                           struct{} `cbor:",toarray"`
	Domain                                      hostid.Domain
	Node                                        hostid.Node
	SpareCount, LastResortCount, AvailableCount int
}

// query is a flooded probe.
type query struct {
	Domain         hostid.Domain `cbor:"1,keyasint,omitempty"`
	SamplingPeriod uint32        `cbor:"2,keyasint,omitempty"`
}

// isLegacyPeer reports whether node runs a daemon that knows neither pinned addresses nor searches as a matchmaker.
func isLegacyPeer(host *transfer.Host, node hostid.Node) bool {
	peer, isLinked := host.Network.FindLinkedPeer(node)
	return isLinked && !peer.MaxVersion.Supports(replica.FeatureMatchmakerHierarchy)
}

// mayRejectRelayedRequest reports whether selected may be a donor of commit 4c224661,
// which drops a spaceRequest whose sender is not its recipient.
func mayRejectRelayedRequest(host *transfer.Host, selected *source) bool {
	if selected.scope != scopeHost || host.State.Supports(replica.FeatureMatchmakerHierarchy) {
		return false
	}
	_, isLinked := host.Network.FindLinkedPeer(selected.node)
	return !isLinked || isLegacyPeer(host, selected.node)
}

// encodeOrder returns the message for sent.
func encodeOrder(host *transfer.Host, sent order) (messaging.Kind, any) {
	hasFilter := len(sent.Spans) > 0 || sent.IsLastResort || sent.SamplingPeriod > 0
	if sent.Scope != scopeHost || !hasFilter || host.State.Supports(replica.FeatureMatchmakerHierarchy) {
		return messaging.KindOrder, sent
	}
	if len(sent.Spans) == 0 && sent.SamplingPeriod > 0 {
		// Without spans, even the hosts that have no address would answer.
		sent.Spans = []block.Span{host.State.Ring().Span()}
	}
	filter := addressFilter{sent.Spans, sent.IsLastResort}
	return messaging.KindSpaceRequest, spaceRequest{sent.ID, sent.Recipient, sent.Count, sent.UrgentCount, filter, sent.SamplingPeriod}
}

func (m *market) registerLegacyHandlers() {
	registerHandler(m, messaging.KindSpaceRequest, m.handleSpaceRequest)
	registerHandler(m, messaging.KindSpaceReply, m.handleSpaceReply)
	registerHandler(m, messaging.KindSearch, func(from hostid.Node, received *query) error {
		sender := ownership.Recipient{ID: hostid.ID{Domain: received.Domain, Node: from}}
		m.donor.answerProbe(order{Recipient: sender, IsLastResort: true, SamplingPeriod: max(received.SamplingPeriod, 1)},
			func(answer result) { m.host.Network.Send(from, messaging.KindOffer, m.encodeOffer(answer)) })
		return nil
	})
}

func (m *market) encodeOffer(answer result) offer {
	return offer{
		Domain: answer.Counts.Domain, Node: m.topology.self, SpareCount: answer.Counts.SpareCount,
		LastResortCount: answer.Fallback.LastResortCount, AvailableCount: answer.Counts.AvailableCount,
	}
}

func (m *market) handleSpaceRequest(from hostid.Node, request *spaceRequest) error {
	if err := transfer.CheckSender(from, request.Recipient.ID.Node); err != nil && request.Count == 0 {
		return err
	}
	received := order{
		Recipient: request.Recipient, Count: request.Count, UrgentCount: min(request.Count, request.UrgentCount),
		Spans: request.Filter.Spans, IsLastResort: request.Filter.AcceptsPinned, SamplingPeriod: request.SamplingPeriod,
	}
	if slices.Equal(received.Spans, []block.Span{m.host.State.Ring().Span()}) {
		received.Spans = nil
	}
	if request.Count == 0 && len(received.Spans) > 0 {
		// The probe may have been flooded, so it gets no answer from a host without an address for it.
		received.SamplingPeriod, received.IsLastResort = max(received.SamplingPeriod, 1), true
	}
	return m.handleOrder(received, func(answer result) {
		if answer.ExportCount == 0 {
			m.host.Network.Send(from, messaging.KindSpaceReply, spaceReply{request.ID, answer.Grant.Records, m.encodeOffer(answer), answer.Grant.Delays})
		}
	})
}

func (m *market) handleSpaceReply(from hostid.Node, reply *spaceReply) error {
	remaining := reply.Remaining
	if err := cmp.Or(transfer.CheckSender(from, remaining.Node), reply.Records.Validate(m.host.State.Plan().Size())); err != nil {
		return err
	}
	return m.calls.handleResult(from, result{
		ID: reply.ID, Donor: from, Grant: transfer.Grant{Records: reply.Records, Delays: reply.Delays}, isFinal: true,
		Counts:   inventoryCounts{Domain: remaining.Domain, HostCount: 1, AvailableCount: remaining.AvailableCount, SpareCount: remaining.SpareCount},
		Fallback: fallbackCounts{LastResortCount: remaining.LastResortCount},
	})
}
