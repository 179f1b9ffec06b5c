package audit

import (
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/view"
)

// maxConfirmationAttemptCount lets grants that are in transit reach their recipients.
const maxConfirmationAttemptCount = 4

// confirmation asks the owners of a reserved span. A link carries the address plan
// before any other frame, so a host that answers has the reservation, and so has
// every host to which it later transfers an address. A majority of each owner's
// voters must answer too, so that a takeover of the address knows the reservation, and
// one of the deciding domain's, since the local plan may have missed an unreserve.
type confirmation struct {
	auditor *Auditor
	// unconfirmed holds the addresses that no answering host has owned.
	unconfirmed block.Set
	span        block.Span
	reservation block.Reservation
	// ownerDomains holds the deciding domain and those of the owners that were asked.
	ownerDomains map[hostid.Domain]bool
	hasAnswered  map[hostid.Node]bool
	heldCount    int
	holders      []api.ReservedHolder
	attemptCount int
	done         func(heldCount int, holders []api.ReservedHolder, err error)
}

// ConfirmReservation calls done once no host can allocate from reservation, which
// the local plan must have, with the containers that hold its addresses.
func (a *Auditor) ConfirmReservation(reservation block.Reservation, done func(heldCount int, holders []api.ReservedHolder, err error)) {
	if err := a.admitOperation(); err != nil {
		done(0, nil, err)
		return
	}
	c := &confirmation{auditor: a, done: done, reservation: reservation, ownerDomains: map[hostid.Domain]bool{a.state.Plan().Domain: true}, hasAnswered: map[hostid.Node]bool{}}
	c.span, _ = a.state.Plan().ToSpan(reservation.Prefix)
	c.unconfirmed.AddSpan(c.span)
	c.askOwners()
}

func (c *confirmation) askOwners() {
	a, targets := c.auditor, targetSet{}
	for span := range c.unconfirmed.Spans() {
		for record := range a.state.Ring().Ranges(span) {
			if !record.Owner.IsPool() {
				targets[record.Owner.Node], c.ownerDomains[record.Owner.Domain] = view.DescribeHost(a.state, record.Owner), true
			}
		}
	}
	for _, newest := range c.listUnconfirmedDomains() {
		for _, voter := range newest.Voters {
			targets[voter.Node] = view.DescribeHost(a.state, voter)
		}
	}
	c.attemptCount++
	if len(targets) == 0 {
		c.finishAttempt(nil)
		return
	}
	p := a.startPoll(pollRequest{NeedsSets: true, HeldSpan: c.span}, targets, c.addReport, c.finishAttempt)
	a.network.Multicast(messaging.Fleet, slices.Sorted(maps.Keys(targets)), messaging.KindAuditPoll, &p.request)
}

func (c *confirmation) listUnconfirmedDomains() []*epoch.Epoch {
	return slices.DeleteFunc(slices.Clone(c.auditor.state.Epochs()), func(newest *epoch.Epoch) bool {
		return !c.ownerDomains[newest.Domain] || len(newest.Voters) == 0 && newest.Domain == c.auditor.state.Plan().Domain || newest.Voters.IsMajority(c.hasAnswered)
	})
}

func (c *confirmation) addReport(from hostid.Node, answer *report) {
	c.hasAnswered[from] = true
	c.heldCount += int(answer.held.AndCardinality(&c.unconfirmed.Bitmap))
	for _, held := range answer.Holdings {
		if c.unconfirmed.Contains(held.Offset) {
			holder := api.Holder{Host: answer.describeHost(), AllocationID: held.AllocationID, Name: held.Name}
			c.holders = append(c.holders, api.ReservedHolder{Address: c.auditor.state.Plan().ToAddress(held.Offset), Holder: holder})
		}
	}
	c.unconfirmed.AndNot(&answer.claimed.Bitmap)
}

func (c *confirmation) finishAttempt(unreached targetSet) {
	switch domains := c.listUnconfirmedDomains(); {
	case !slices.Contains(c.auditor.state.Plan().Reservations, c.reservation):
		c.done(0, nil, fmt.Errorf("another command has ended or changed the reservation of %s; repeat this one to restore it", c.reservation.Prefix))
	case c.unconfirmed.IsEmpty() && len(domains) > 0:
		c.done(0, nil, fmt.Errorf("the reservation is recorded, but most voters of site %q have not confirmed it; repeat the command once they are reachable", domains[0].Site))
	case c.unconfirmed.IsEmpty():
		slices.SortFunc(c.holders, func(left, right api.ReservedHolder) int { return left.Address.Compare(right.Address) })
		c.done(c.heldCount, c.holders, nil)
	case len(unreached) == 0 && c.attemptCount < maxConfirmationAttemptCount:
		c.auditor.environment.AfterFunc(reportTimeout, c.askOwners)
	default:
		state, first := c.auditor.state, c.unconfirmed.Minimum()
		c.done(0, nil, fmt.Errorf("the reservation is recorded, but the owners of %d addresses have not confirmed it and may still allocate them, "+
			"such as %s with %s; repeat the command once they are reachable or reclaimed",
			c.unconfirmed.Count(), view.DescribeHost(state, state.Ring().Lookup(first).Owner), state.Plan().ToAddress(first)))
	}
}
