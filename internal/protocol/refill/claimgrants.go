package refill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
)

const (
	// A quorum write floods the site, so claims from other domains share one per
	// interval, which grows with the domain. A claim after a pause does not wait.
	claimExportIntervalPerHost = 2 * time.Millisecond
	maxClaimExportInterval     = 300 * time.Millisecond
	// maxDeferredClaimCount limits the claimRequests that wait for the next quorum write.
	maxDeferredClaimCount = 4096
)

// acceptedClaim holds the addresses of one claimRequest that were free on its arrival.
type acceptedClaim struct {
	recipient ownership.Recipient
	offsets   *block.Set
}

type claimExportState struct {
	task     *env.Task
	deferred []acceptedClaim
	nextAt   time.Duration
}

func (s *Supply) handleClaimRequest(from hostid.Node, request *claimRequest) error {
	if err := cmp.Or(checkSender(from, request.Recipient.ID.Node), checkLength("claims", len(request.Addresses), maxClaimBatchSize)); err != nil {
		return err
	}
	if slices.ContainsFunc(request.Addresses, func(address addressHolder) bool { return address.Offset >= s.state.Plan().Size() }) {
		return fmt.Errorf("supply: a claimed offset is outside %s", s.state.Plan().FormatPrefixes())
	}
	isQuarantined := func(address addressHolder) bool {
		_, found := s.local.LookupQuarantined(address.Offset)
		return found
	}
	if slices.ContainsFunc(request.Addresses, isQuarantined) {
		s.local.AwaitScan(func() { s.answerClaims(from, request) })
	} else {
		s.answerClaims(from, request)
	}
	return nil
}

func (s *Supply) answerClaims(from hostid.Node, request *claimRequest) {
	var reply claimReply
	var free block.Set
	for _, address := range request.Addresses {
		register := s.state.Ring().Lookup(address.Offset)
		if holder, isHeld := s.local.LookupHolder(address.Offset); isHeld {
			reply.Held = append(reply.Held, addressHolder{Offset: address.Offset, ContainerID: holder})
			if address.ContainerID != "" {
				s.owner.RecordRemoteHolder(address.Offset, s.findHostName(from), address.ContainerID)
			}
		} else if register.Owner != s.member.Self() {
			reply.Moved = append(reply.Moved, addressOwner{Offset: address.Offset, Owner: register.Owner, Version: register.Version})
		} else {
			free.Add(address.Offset)
		}
	}
	switch accepted := (acceptedClaim{request.Recipient, &free}); {
	case free.IsEmpty():
	case s.isOwnDomain(request.Recipient.ID.Domain):
		s.grantClaims(accepted)
	case len(s.claimExports.deferred) < maxDeferredClaimCount:
		s.claimExports.deferred = append(s.claimExports.deferred, accepted)
		s.claimExports.task.ScheduleWithin(max(0, s.claimExports.nextAt-s.environment.Now()))
	}
	if len(reply.Held)+len(reply.Moved) > 0 {
		s.network.Send(from, kindClaimReply, reply)
	}
}

func (s *Supply) exportClaims() {
	s.claimExports.nextAt = s.environment.Now() + min(time.Duration(s.getOwnTotals().hostCount)*claimExportIntervalPerHost, maxClaimExportInterval)
	s.grantClaims(s.claimExports.deferred...)
	s.claimExports.deferred = nil
}

// grantClaims gives each address that is still free to the first of claims that names it.
func (s *Supply) grantClaims(claims ...acceptedClaim) {
	space := s.local.CopySpace()
	space.Owned.AndNot(&space.Held.Bitmap)
	for _, accepted := range claims {
		accepted.offsets.And(&space.Owned.Bitmap)
		space.Owned.AndNot(&accepted.offsets.Bitmap)
		if s.deliverSpans(slices.Collect(accepted.offsets.Spans()), accepted.recipient) > 0 {
			s.countEvent("supply.claims_granted")
		}
	}
}
