package refill

import (
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// A daemon without replica.FeatureRequestFilters ignores the Filter of a spaceRequest. While the cluster
// can have one, this file translates a search for a subnet to and from its messages.

// maxSubnetCount is the highest Count that such a daemon accepts.
const maxSubnetCount = 256

// subnetRequest is the body of KindSubnetRequest and, with a sampling period as its Count, of KindSubnetSearch.
type subnetRequest struct {
	Query struct {
		ID uint32 `cbor:"1,keyasint,omitempty"`
		addressFilter
	} `cbor:"1,keyasint"`
	Recipient ownership.Recipient `cbor:"2,keyasint"`
	Count     uint32              `cbor:"3,keyasint,omitempty"`
}

type subnetOffer struct {
	ID    uint32 `cbor:"1,keyasint,omitempty"`
	Count uint32 `cbor:"2,keyasint,omitempty"`
}

type subnetReply struct {
	ID    uint32         `cbor:"1,keyasint,omitempty"`
	Grant transfer.Grant `cbor:"2,keyasint,omitzero"`
}

func encodeRequest(request spaceRequest, version replica.Version) (messaging.Kind, any) {
	if len(request.Filter.Spans) == 0 || version.Supports(replica.FeatureRequestFilters) {
		return messaging.KindSpaceRequest, request
	}
	body := subnetRequest{Recipient: request.Recipient, Count: min(request.UrgentCount, maxSubnetCount)}
	body.Query.ID, body.Query.addressFilter = request.ID, request.Filter
	if request.Count == 0 {
		body.Count = request.SamplingPeriod
		return messaging.KindSubnetSearch, body
	}
	return messaging.KindSubnetRequest, body
}

func (r *Refill) registerSubnetHandlers() {
	network := r.host.Network
	messaging.Register(network, messaging.KindSubnetSearch, func(from hostid.Node, body *subnetRequest) error {
		request := spaceRequest{ID: body.Query.ID, Recipient: body.Recipient, Filter: body.Query.addressFilter, SamplingPeriod: body.Count}
		return r.donor.answerRequest(from, request, func(reply spaceReply) {
			count := reply.Remaining.AvailableCount
			if request.Filter.AcceptsPinned {
				count = reply.Remaining.TotalCount
			}
			if count > 0 {
				network.Send(from, messaging.KindSubnetOffer, subnetOffer{reply.ID, count})
			}
		})
	})
	messaging.Register(network, messaging.KindSubnetRequest, func(from hostid.Node, body *subnetRequest) error {
		request := spaceRequest{ID: body.Query.ID, Recipient: body.Recipient, Filter: body.Query.addressFilter, Count: max(body.Count, subnetBatchSize), UrgentCount: body.Count}
		return r.donor.answerRequest(from, request, func(reply spaceReply) {
			network.Send(from, messaging.KindSubnetReply, subnetReply{reply.ID, transfer.Grant{Records: reply.Records, Delays: reply.Delays}})
		})
	})
	messaging.Register(network, messaging.KindSubnetOffer, func(from hostid.Node, body *subnetOffer) error {
		return r.handleSpaceReply(from, &spaceReply{ID: body.ID, Remaining: r.buildPeerOffer(from, body.Count)})
	})
	messaging.Register(network, messaging.KindSubnetReply, func(from hostid.Node, body *subnetReply) error {
		// A host that has granted addresses may have more.
		remaining := r.buildPeerOffer(from, uint32(len(body.Grant.Records)))
		return r.handleSpaceReply(from, &spaceReply{ID: body.ID, Records: body.Grant.Records, Delays: body.Grant.Delays, Remaining: remaining})
	})
}

func (r *Refill) buildPeerOffer(node hostid.Node, count uint32) offer {
	built := offer{Node: node, AvailableCount: count, TotalCount: count}
	for _, newest := range r.host.State.Epochs() {
		if len(newest.ListNodeMembers(node)) > 0 {
			built.Domain = newest.Domain
		}
	}
	return built
}
