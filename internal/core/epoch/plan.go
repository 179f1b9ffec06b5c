package epoch

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// NetworkOffset is the network address of the first block. In a cluster that was
// founded at version 1, the first domain to take it over at version 2 decides the
// address plan. Successive takeovers of one address are causally ordered, so
// every later one knows of that decision.
const NetworkOffset block.Offset = 0

// addPlan sets the Plan of e, whose takeovers are final, and gives e's responders
// the addresses that no record covers. Those are the addresses of an added block,
// also of one whose epoch was lost with its voters.
func (e *Epoch) addPlan(poll *PollResult) {
	plan, owners := poll.Plan, e.listNewOwners(poll)
	switch {
	case plan == nil || e.AwaitsAbsentHosts():
		return
	case plan.Domain == 0 && e.takesOver(NetworkOffset):
		e.publishPlan(plan)
		return
	case poll.Closures.IsClosed(plan.Domain) && e.TakesOverLockedRanges(poll.Closures) && len(owners) > 0:
		e.publishPlan(plan)
	case plan.Domain != e.Domain || len(owners) == 0:
		return
	case poll.ProposedPlan != nil:
		plan = poll.ProposedPlan
		e.publishPlan(plan)
	}
	if poll.Checkpoint.Span().End == plan.Size() && poll.Checkpoint.CountOwned(hostid.ID{}) == 0 {
		return
	}
	for _, entry := range plan.Entries[1:] {
		e.Records = append(e.Records, e.divideBlock(entry, owners, poll.Checkpoint)...)
	}
}

// publishPlan sets the Plan of e to a copy of plan that e's domain decides. After a closure its
// revision is the generation, whose gap outranks the revisions that a closed domain decided unseen.
func (e *Epoch) publishPlan(plan *block.Plan) {
	published := *plan
	published.Domain, published.Revision = e.Domain, e.Number
	if e.Closure.Count > 0 {
		published.Revision = e.Generation
	}
	e.Plan = &published
}

func (e *Epoch) takesOver(offset block.Offset) bool {
	return slices.ContainsFunc(e.Records, func(record ring.Record) bool { return record.Kind() == ring.Takeover && record.Contains(offset) })
}

// divideBlock gives each owner a nearly even share of entry's usable addresses. It
// omits what checkpoint or e assigns: a grant can outlive the epoch that added its block.
func (e *Epoch) divideBlock(entry block.Entry, owners []hostid.ID, checkpoint *ring.Ring) (records ring.Records) {
	for index, share := range divideEvenly(entry.Block, len(owners), evenShareDivisor) {
		if share.IsEmpty() {
			continue
		}
		share = block.NewSpan(entry.Base+share.First, entry.Base+share.End)
		unowned := block.NewSet(share)
		for record := range checkpoint.Ranges(share) {
			unowned.RemoveSpan(record.Span)
		}
		for _, record := range e.Records {
			unowned.RemoveSpan(record.Span)
		}
		for span := range unowned.Spans() {
			records = append(records, e.createTakeover(span, owners[index]))
		}
	}
	return records
}

// validatePlan returns the number of offsets that e's records may cover, on a
// host whose own plan has planSize.
func (e *Epoch) validatePlan(planSize uint32) (uint32, error) {
	if e.Plan == nil {
		return planSize, nil
	}
	if err := e.Plan.Validate(); err != nil {
		return 0, e.wrapError(err)
	}
	return max(planSize, e.Plan.Size()), nil
}
