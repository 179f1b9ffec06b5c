package replica

import (
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
)

// Plan returns the newest address plan. The ring covers exactly its offsets.
func (r *Replica) Plan() *block.Plan { return r.plan }

// StorePlan durably stores a decided plan, unless the replica has one at least as new.
func (r *Replica) StorePlan(plan *block.Plan, source env.LinkID) error {
	if r.genesis == nil {
		return ErrNoGenesis
	}
	isNewer, err := r.applyPlan(plan)
	if isNewer {
		r.log.AppendDurable(entryPlan, codec.Encode(plan))
		r.notifyObservers(Change{Source: source, Plan: plan})
	}
	return err
}

// applyPlan accepts nil, which is no change.
func (r *Replica) applyPlan(plan *block.Plan) (isNewer bool, err error) {
	if plan == nil {
		return false, nil
	}
	if err := plan.Validate(); err != nil {
		return false, err
	}
	isNewer = plan.Revision > r.plan.Revision
	if isNewer && !plan.Extends(r.plan) || !isNewer && !r.plan.Extends(plan) {
		return false, fmt.Errorf("the address plan with the blocks %s contradicts this host's, with %s; "+
			"a host that was declared destroyed has returned: run `ringlet reset` on it", plan.FormatPrefixes(), r.plan.FormatPrefixes())
	}
	if isNewer {
		r.plan = plan
		r.ring.Grow(plan.Size())
	}
	return isNewer, nil
}

func (r *Replica) restorePlan(payload []byte) error {
	var plan block.Plan
	if err := codec.Decode(payload, &plan); err != nil {
		return err
	}
	_, err := r.applyPlan(&plan)
	return err
}
