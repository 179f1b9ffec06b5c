package audit

import (
	"maps"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/view"
)

// maxConfirmationAttemptCount lets grants that are in transit reach their recipients.
const maxConfirmationAttemptCount = 4

// Confirmation says which hosts are not known to have the local address plan.
type Confirmation struct {
	// UnconfirmedSites lists the sites of which no majority of the voters has answered,
	// and those whose borrowed voters have answered from the only site that has the plan.
	UnconfirmedSites []string
	// UnconfirmedOffsets holds the addresses of the span that no answering host has owned.
	UnconfirmedOffsets block.Set
	// HeldCount containers hold an address of the span. Holders lists up to MaxSuspectCount per host.
	HeldCount int
	Holders   []api.ReservedHolder
}

// confirmer asks the voters of every domain, and the owners of a span. A link carries the
// address plan before any other frame. So a host that answers has the local plan, as has
// every host to which it later transfers an address, and its answer brings any newer plan.
type confirmer struct {
	Confirmation
	auditor       *Auditor
	span          block.Span
	heldPool      *string
	answered      paxos.NodeSet
	answeredSites map[string]bool
	attemptCount  int
	done          func(*Confirmation)
}

// ConfirmPlan exchanges the address plan with the voters of every domain, and with the
// owners of span, which may be empty. It calls done once.
func (a *Auditor) ConfirmPlan(span block.Span, done func(*Confirmation)) {
	a.startConfirmer(span, nil, done)
}

// ConfirmPool is ConfirmPlan, but reports only the allocations that were requested from heldPool.
func (a *Auditor) ConfirmPool(span block.Span, heldPool string, done func(*Confirmation)) {
	a.startConfirmer(span, &heldPool, done)
}

func (a *Auditor) startConfirmer(span block.Span, heldPool *string, done func(*Confirmation)) {
	c := &confirmer{auditor: a, span: span, heldPool: heldPool, answered: paxos.NodeSet{}, answeredSites: map[string]bool{}, done: done}
	c.UnconfirmedOffsets.AddSpan(span)
	c.startAttempt()
}

// listTargets returns the hosts whose answers would complete the confirmation.
func (c *confirmer) listTargets() hostSet {
	a, targets := c.auditor, hostSet{}
	a.addOwners(targets, &c.UnconfirmedOffsets)
	for _, newest := range c.listUnconfirmedDomains() {
		for _, id := range slices.Concat(newest.Voters, listBorrowingMembers(newest)) {
			if !c.answered[id.Node] {
				targets[id.Node] = view.DescribeHost(a.state, id)
			}
		}
	}
	return targets
}

func (a *Auditor) addOwners(targets hostSet, offsets *block.Set) {
	for span := range offsets.Spans() {
		for record := range a.state.Ring().Ranges(span) {
			if !record.Owner.IsPool() {
				targets[record.Owner.Node] = view.DescribeHost(a.state, record.Owner)
			}
		}
	}
}

func (c *confirmer) startAttempt() {
	c.attemptCount++
	c.auditor.startPoll(poll{
		request: pollRequest{NeedsSets: !c.span.IsEmpty(), HeldSpan: c.span, HeldPool: c.heldPool}, targets: c.listTargets(),
		receive: c.addReport, isSufficient: func(paxos.NodeSet) bool { return c.isConfirmed() }, done: c.finishAttempt,
	})
}

func (c *confirmer) isConfirmed() bool {
	return c.UnconfirmedOffsets.IsEmpty() && len(c.listUnconfirmedDomains()) == 0
}

func (c *confirmer) listUnconfirmedDomains() []*epoch.Epoch {
	state := c.auditor.state
	return slices.DeleteFunc(slices.Clone(state.Epochs()), func(newest *epoch.Epoch) bool {
		return (newest.Voters.IsMajority(c.answered) && !c.lacksSecondSite(newest)) || !state.NeedsQuorum(newest)
	})
}

// lacksSecondSite reports whether the loss of one site could leave a member of newest without any copy of the plan.
func (c *confirmer) lacksSecondSite(newest *epoch.Epoch) bool {
	return len(c.answeredSites) < 2 && !c.answeredSites[newest.Site] && len(listBorrowingMembers(newest)) > 0
}

// listBorrowingMembers returns the unfenced members of newest if hosts of other domains are among its voters.
func listBorrowingMembers(newest *epoch.Epoch) (ids []hostid.ID) {
	if !newest.HasBorrowedVoters() {
		return nil
	}
	for _, member := range newest.Members {
		if member.State != epoch.Fenced {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

func (c *confirmer) addReport(from hostid.Node, answer *report) {
	c.answered[from], c.answeredSites[answer.Site] = true, true
	c.HeldCount += int(answer.held.AndCardinality(&c.UnconfirmedOffsets.Bitmap))
	for _, held := range answer.Holdings {
		if c.UnconfirmedOffsets.Contains(held.Offset) {
			holder := api.Holder{Host: answer.describeHost(), AllocationID: held.AllocationID, Name: held.Name}
			c.Holders = append(c.Holders, api.ReservedHolder{Address: c.auditor.state.Plan().ToAddress(held.Offset), Holder: holder})
		}
	}
	c.UnconfirmedOffsets.AndNot(&answer.claimed.Bitmap)
}

// finishAttempt asks again if the voters or the owners have changed, unless only silent hosts are left.
func (c *confirmer) finishAttempt(unanswered hostSet) {
	remaining := c.listTargets()
	maps.DeleteFunc(remaining, func(node hostid.Node, _ api.Host) bool {
		_, isSilent := unanswered[node]
		return isSilent
	})
	if len(remaining) > 0 && c.attemptCount < maxConfirmationAttemptCount {
		c.auditor.environment.AfterFunc(propagationDelay, c.startAttempt)
		return
	}
	for _, newest := range c.listUnconfirmedDomains() {
		c.UnconfirmedSites = append(c.UnconfirmedSites, newest.Site)
	}
	slices.Sort(c.UnconfirmedSites)
	c.UnconfirmedSites = slices.Compact(c.UnconfirmedSites)
	slices.SortFunc(c.Holders, func(left, right api.ReservedHolder) int { return left.Address.Compare(right.Address) })
	c.done(&c.Confirmation)
}
