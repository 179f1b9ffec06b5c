package replica

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/ring"
)

// ErrPlanConflict means that two address plans give different addresses to one offset.
var ErrPlanConflict = errors.New("the address plans conflict")

// SetBlockGuard sets the function that ends the local use of the offsets in a span, before
// a plan drops their blocks. If it returns an error, the replica refuses that plan.
func (r *Replica) SetBlockGuard(vacateSpan func(block.Span) error) { r.vacateSpan = vacateSpan }

// Plan returns the newest address plan. The ring covers exactly its offsets.
func (r *Replica) Plan() *block.Plan { return r.plan }

// StorePlan durably stores a decided plan, unless the replica has one at least as new.
func (r *Replica) StorePlan(plan *block.Plan, source env.LinkID) error {
	if r.genesis == nil {
		return ErrNoGenesis
	}
	if isNewer, err := r.checkPlan(plan); !isNewer {
		return err
	}
	dropped := block.NewSpan(plan.CountCommonOffsets(r.plan), r.plan.Size())
	if !dropped.IsEmpty() && r.vacateSpan != nil {
		if err := r.vacateSpan(dropped); err != nil {
			return fmt.Errorf("%w; %w", r.createConflictError(plan), err)
		}
	}
	r.applyPlan(plan)
	r.log.AppendDurable(entryPlan, codec.Encode(plan))
	r.notifyObservers(Change{Source: source, Plan: plan, HasDroppedRecords: !dropped.IsEmpty()})
	return nil
}

// checkPlan accepts nil, which is no change. Only a closed domain's plan is replaced by one that does not extend it.
func (r *Replica) checkPlan(plan *block.Plan) (isNewer bool, err error) {
	if plan == nil {
		return false, nil
	}
	if err := plan.Validate(); err != nil {
		return false, err
	}
	isNewer = plan.Revision > r.plan.Revision
	isCompatible := r.plan.Extends(plan)
	if isNewer {
		isReplacement := r.IsClosed(r.plan.Domain) && plan.CountCommonOffsets(r.plan) > 0
		isCompatible = plan.Extends(r.plan) || isReplacement
	}
	if !isCompatible {
		return false, r.createConflictError(plan)
	}
	return isNewer, nil
}

func (r *Replica) createConflictError(plan *block.Plan) error {
	return fmt.Errorf("%w: the peer's has %s, and this host's has %s", ErrPlanConflict, plan.FormatPrefixes(), r.plan.FormatPrefixes())
}

func (r *Replica) applyPlan(plan *block.Plan) {
	if commonCount := plan.CountCommonOffsets(r.plan); commonCount < r.plan.Size() {
		r.truncateRing(commonCount)
	}
	r.plan = plan
	r.ring.Grow(plan.Size())
}

// truncateRing drops the records of the offsets from size on, and the checkpoints, whose waves include them.
func (r *Replica) truncateRing(size uint32) {
	kept := slices.Collect(r.ring.Ranges(block.NewSpan(0, size)))
	r.ring = ring.New(size)
	r.ring.Load(kept)
	r.history.reset()
}

func (r *Replica) restorePlan(payload []byte) error {
	var plan block.Plan
	if err := codec.Decode(payload, &plan); err != nil {
		return err
	}
	isNewer, err := r.checkPlan(&plan)
	if isNewer {
		r.applyPlan(&plan)
	}
	return err
}

// FindDecidingEpoch returns the newest epoch of the domain that decides the plan, or nil if there is none or it is closed.
func (r *Replica) FindDecidingEpoch() *epoch.Epoch {
	if r.IsClosed(r.plan.Domain) {
		return nil
	}
	return r.Epoch(r.plan.Domain)
}

// NeedsQuorum reports whether anything depends on the voters of an open domain: a host, an address or the plan.
func (r *Replica) NeedsQuorum(newest *epoch.Epoch) bool {
	return newest.Domain == r.plan.Domain || !newest.IsSuperseded(r.openEpochs, r.ring)
}
