package refill

import (
	"cmp"
	"fmt"
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/refill/transfer"
)

// scope names a set of hosts: those that a report describes, or that may fill an order.
type scope uint8

const (
	scopeHost scope = iota
	// scopeGroup is the hosts that report to one matchmaker.
	scopeGroup
	scopeSite
	scopeFleet
)

// report tells a matchmaker the sender's inventory. One without hosts withdraws it.
type report struct {
	Scope   scope           `cbor:"1,keyasint,omitempty"`
	Counts  inventoryCounts `cbor:"2,keyasint"`
	Classes sizeClasses     `cbor:"3,keyasint,omitzero"`
}

func newReport(described scope, current inventory) report {
	return report{described, current.encodeCounts(), current.sizeClasses}
}

// order asks a matchmaker, or with scopeHost a donor, for free addresses.
type order struct {
	ID        uint32              `cbor:"1,keyasint,omitempty"`
	Recipient ownership.Recipient `cbor:"2,keyasint"`
	Count     int                 `cbor:"3,keyasint,omitempty"`
	// UrgentCount is the part of Count that justifies taking reserves.
	UrgentCount int   `cbor:"4,keyasint,omitempty"`
	Scope       scope `cbor:"5,keyasint,omitempty"`
	// MaxPartSize, if positive, spreads the order over several donors, because some are paused.
	MaxPartSize int `cbor:"6,keyasint,omitempty"`
	// RequiredCount is the part of Count that justifies CIDRs of any size. It includes UrgentCount.
	RequiredCount int `cbor:"7,keyasint,omitempty"`
	// MinClass is the smallest size class that may fill the rest of Count.
	MinClass int `cbor:"8,keyasint,omitempty"`
	// IsLocal keeps the order inside the site, because pending exports already cover it.
	IsLocal bool `cbor:"9,keyasint,omitempty"`
}

// splitAtCount returns the first count addresses of the order, the urgent and required ones first, and the rest.
func (o order) splitAtCount(count int) (part, rest order) {
	part, rest = o, o
	part.Count, part.UrgentCount = min(count, o.Count), min(count, o.UrgentCount)
	rest.Count, rest.UrgentCount = o.Count-part.Count, o.UrgentCount-part.UrgentCount
	part.RequiredCount = min(count, o.RequiredCount)
	rest.RequiredCount = o.RequiredCount - part.RequiredCount
	return part, rest
}

// result answers a part of an order. A matchmaker sends one at once, to show that it runs.
type result struct {
	ID uint32 `cbor:"1,keyasint,omitempty"`
	// SettledCount is the part of the order that needs no further result.
	SettledCount int `cbor:"2,keyasint,omitempty"`
	// ExportCount is the part of the order that from now on waits for an export, and
	// IsExport marks the results for that part.
	ExportCount int  `cbor:"3,keyasint,omitempty"`
	IsExport    bool `cbor:"8,keyasint,omitempty"`
	// IsSuspended means that the recipient needs exports from its own site too.
	IsSuspended bool `cbor:"10,keyasint,omitempty"`
	// IsExhausted means that the matchmaker knows no source for any part.
	IsExhausted bool           `cbor:"4,keyasint,omitempty"`
	Donor       hostid.Node    `cbor:"5,keyasint,omitempty"`
	Grant       transfer.Grant `cbor:"6,keyasint,omitzero"`
	// Counts and Classes are the sender's inventory, for the scope of the order.
	Counts  inventoryCounts `cbor:"7,keyasint,omitzero"`
	Classes sizeClasses     `cbor:"9,keyasint,omitzero"`
	// remaining is set only for a spaceReply.
	remaining offer
}

// hasProgress reports whether r settles or exports a part of its order, or has a grant.
func (r result) hasProgress() bool {
	return r.SettledCount > 0 || r.ExportCount > 0 || !r.Grant.IsEmpty()
}

// spaceRequest asks a donor directly.
type spaceRequest struct {
	ID        uint32              `cbor:"1,keyasint,omitempty"`
	Recipient ownership.Recipient `cbor:"2,keyasint"`
	// Count is the most addresses to grant. 0 asks only for the donor's offer.
	Count       uint32 `cbor:"3,keyasint,omitempty"`
	UrgentCount uint32 `cbor:"4,keyasint,omitempty"`
	// Earlier releases used keys 5 and 6.
	Filter addressFilter `cbor:"7,keyasint,omitzero"`
	// SamplingPeriod is that of a query, if the request is flooded.
	SamplingPeriod uint32 `cbor:"8,keyasint,omitempty"`
}

// addressFilter selects the addresses that a direct request accepts.
type addressFilter struct {
	// Spans, if not empty, hold them.
	Spans         []block.Span `cbor:"2,keyasint,omitempty"`
	AcceptsPinned bool         `cbor:"3,keyasint,omitempty"`
}

// spaceReply answers a spaceRequest. Without Records it is a refusal.
type spaceReply struct {
	ID      uint32       `cbor:"1,keyasint,omitempty"`
	Records ring.Records `cbor:"2,keyasint,omitempty"`
	// Remaining is what the donor could still give to the requester.
	Remaining offer             `cbor:"3,keyasint"`
	Delays    []allocator.Delay `cbor:"5,keyasint,omitempty"`
}

// offer states what a host could give. It reserves nothing.
type offer struct {
	_      struct{} `cbor:",toarray"`
	Domain hostid.Domain
	Node   hostid.Node
	// SpareCount excludes the host's reserve. AvailableCount is what urgent demand can take,
	// and TotalCount adds the pinned addresses.
	SpareCount, TotalCount, AvailableCount uint32
}

// query is flooded by a host that matchmaking has not helped.
type query struct {
	Domain hostid.Domain `cbor:"1,keyasint,omitempty"`
	// SamplingPeriod n asks a random one in n hosts to offer. 0 asks all.
	SamplingPeriod uint32 `cbor:"2,keyasint,omitempty"`
}

// offerList is flooded by the sender of a query, for the hosts that have suppressed theirs.
type offerList struct {
	Offers []offer `cbor:"1,keyasint,omitempty"`
}

func (r *Refill) registerHandlers(self hostid.Node) {
	router := messageRouter{r.host.Network, self, r.Timeouts}
	registerHandler(router, messaging.KindSpaceRequest, r.donor.handleSpaceRequest)
	messaging.Register(r.host.Network, messaging.KindSpaceReply, r.handleSpaceReply)
	registerHandler(router, messaging.KindSearch, r.search.flood.handleQuery)
	registerHandler(router, messaging.KindOffer, r.search.flood.handleOffer)
	registerHandler(router, messaging.KindOfferList, r.search.flood.handleOfferList)
	registerHandler(router, messaging.KindInventoryReport, func(from hostid.Node, received *report) error {
		if received.Scope >= scopeFleet {
			return fmt.Errorf("refill: a report has scope %d", received.Scope)
		}
		current, err := decodeInventory(received.Counts, received.Classes)
		if err == nil {
			r.matchmaker.storeInventory(received.Scope, from, current)
		}
		return err
	})
	registerHandler(router, messaging.KindSpaceTotals, func(from hostid.Node, received *encodedSiteTotals) error {
		sites := make(siteTotals, len(*received))
		for index, counts := range *received {
			var err error
			if sites[index], err = decodeInventory(counts, sizeClasses{}); err != nil {
				return err
			}
		}
		r.demand.sites = sites
		r.links.handleTotals(from, sites)
		r.retryRequests()
		return nil
	})
	registerHandler(router, messaging.KindOrder, r.handleOrder)
	registerHandler(router, messaging.KindOrderResult, func(from hostid.Node, received *result) error {
		if err := checkCounts(received.SettledCount, received.ExportCount); err != nil {
			return err
		}
		return r.calls.handleResult(from, *received)
	})
}

func (r *Refill) handleOrder(from hostid.Node, received *order) error {
	if err := checkCounts(received.Count, received.UrgentCount, received.Count-received.UrgentCount, received.MaxPartSize, received.RequiredCount); err != nil {
		return err
	}
	if received.Scope > scopeFleet || received.MinClass < 0 || received.MinClass > maxClass {
		return fmt.Errorf("refill: an order has scope %d and size class %d", received.Scope, received.MinClass)
	}
	reply := func(answer result) {
		answer.ID = received.ID
		r.host.Network.Send(from, messaging.KindOrderResult, answer)
	}
	if received.Scope != scopeHost {
		r.matchmaker.handleOrder(*received, reply)
		return nil
	}
	r.serveWaiters()
	r.donor.fillOrder(*received, addressFilter{}, r.links.reporter.attachInventory(reply))
	return nil
}

func (r *Refill) handleSpaceReply(from hostid.Node, reply *spaceReply) error {
	if err := cmp.Or(transfer.CheckSender(from, reply.Remaining.Node), reply.Records.Validate(r.host.State.Plan().Size())); err != nil {
		return err
	}
	// An empty reply must not end the search for the other hosts on this side of a cut.
	if len(reply.Records) > 0 || reply.Remaining.TotalCount > 0 {
		r.Timeouts.RecordContact()
	}
	grant := transfer.Grant{Records: reply.Records, Delays: reply.Delays}
	return r.calls.handleResult(from, result{ID: reply.ID, Donor: from, Grant: grant, remaining: reply.Remaining})
}

type messageRouter struct {
	network  messaging.Network
	self     hostid.Node
	timeouts *Timeouts
}

// registerHandler records each contact with a peer.
func registerHandler[Body any](router messageRouter, kind messaging.Kind, handle func(hostid.Node, *Body) error) {
	messaging.Register(router.network, kind, func(from hostid.Node, body *Body) error {
		if from != router.self {
			router.timeouts.RecordContact()
		}
		return handle(from, body)
	})
}

func checkCounts(counts ...int) error {
	if slices.Min(counts) < 0 || slices.Max(counts) > maxInventoryCount {
		// The copy keeps counts on the caller's stack.
		return fmt.Errorf("refill: one of the counts %v is negative or excessive", slices.Clone(counts))
	}
	return nil
}
