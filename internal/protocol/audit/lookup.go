package audit

import (
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/view"
)

// maxLookupAttemptCount limits how often a lookup follows an address that has moved.
const maxLookupAttemptCount = 3

// LookupOffset asks the owner of offset who holds it, and calls done once.
func (a *Auditor) LookupOffset(offset block.Offset, done func(api.LookupResult, error)) {
	if err := a.checkRingComplete(); err != nil {
		done(api.LookupResult{}, err)
		return
	}
	a.queryOwner(offset, 1, func(result api.LookupResult) { done(result, nil) })
}

func (a *Auditor) queryOwner(offset block.Offset, attemptNumber int, done func(api.LookupResult)) {
	owner := a.state.Ring().Lookup(offset).Owner
	result := api.LookupResult{Address: a.state.Plan().ToAddress(offset), State: api.AddressUnknown, Owner: view.DescribeHost(a.state, owner)}
	result.IPv6Address = a.state.Plan().ToIPv6Address(offset)
	// A container keeps an address that is reserved later, so only the block's own reservations need no answer.
	if entry := a.state.Plan().FindEntry(offset); entry.Block.IsReserved(offset - entry.Base) {
		result.State = api.AddressReserved
	}
	if result.State == api.AddressReserved || owner.IsPool() {
		done(result)
		return
	}
	receiveReport := func(from hostid.Node, answer *report) {
		if from != owner.Node || len(answer.Holdings) == 0 {
			return
		}
		result.Owner.Name, result.State, result.AllocationID = answer.Name, api.AddressFree, answer.Holdings[0].AllocationID
		if result.AllocationID != "" {
			result.State, result.Name = api.AddressAllocated, answer.Holdings[0].Name
		}
		if answer.Holdings[0].IsConfigured {
			result.State = api.AddressConfigured
		}
		if a.state.Plan().IsReserved(offset) {
			result.State = api.AddressReserved
		}
	}
	finishPoll := func(unreached hostSet) {
		if len(unreached) == 0 && result.State == api.AddressUnknown && attemptNumber < maxLookupAttemptCount {
			// The host has granted the address, and the record has not arrived here yet.
			a.environment.AfterFunc(propagationDelay, func() { a.queryOwner(offset, attemptNumber+1, done) })
			return
		}
		done(result)
	}
	a.startPoll(poll{request: pollRequest{Offsets: []block.Offset{offset}}, targets: hostSet{owner.Node: result.Owner}, receive: receiveReport, done: finishPoll})
}
