package block

import (
	"fmt"
	"net/netip"
	"slices"
)

// PoolStep selects what a PoolChange does.
type PoolStep uint8

// The steps. StepActivate and StepDrop must follow the confirmation of the step that set PoolRange.Stamp.
const (
	// StepAdd makes Prefix a pending range of the pool, unless it is a pending or an active one. It may create the pool.
	StepAdd PoolStep = iota + 1
	// StepActivate makes the pending range Prefix active.
	StepActivate
	// StepDrain makes every range of the pool draining.
	StepDrain
	// StepDrop deletes the draining range Prefix, and with the last one the pool.
	StepDrop
)

// PoolChange is one step of the addition or the removal of a pool.
type PoolChange struct {
	Step   PoolStep     `cbor:"1,keyasint"`
	Name   string       `cbor:"2,keyasint"`
	Prefix netip.Prefix `cbor:"3,keyasint,omitzero"`
	// Stamp is random for StepAdd and StepDrain. Otherwise it is the confirmed PoolRange.Stamp,
	// so that a delayed step cannot complete a later transition of the range.
	Stamp uint64 `cbor:"4,keyasint,omitempty"`
	// Site and Masquerades are for StepAdd. A nil Masquerades keeps the pool's setting.
	Site        string `cbor:"5,keyasint,omitempty"`
	Masquerades *bool  `cbor:"6,keyasint,omitempty"`
	// RecordsReversal lets StepAdd and StepDrain set PoolRange.IsReversed, which needs cluster version 6.
	RecordsReversal bool `cbor:"7,keyasint,omitempty"`
}

// beginTransition returns previous in state, which is RangePending or RangeDraining.
func (c PoolChange) beginTransition(previous PoolRange, state RangeState) PoolRange {
	isReversed := c.RecordsReversal && previous.hasBeenActive() == (state == RangePending)
	return PoolRange{Prefix: previous.Prefix, State: state, Stamp: c.Stamp, IsReversed: isReversed}
}

func (p *Plan) changePool(change PoolChange) (hasChanged bool, err error) {
	switch change.Step {
	case StepAdd:
		return p.addPoolRange(change)
	case StepDrain:
		return p.drainPool(change), nil
	case StepActivate, StepDrop:
		return p.completeTransition(change)
	default:
		return false, fmt.Errorf("the change of pool %.100q has the unknown step %d", change.Name, change.Step)
	}
}

func (p *Plan) addPoolRange(change PoolChange) (hasChanged bool, err error) {
	if err := p.checkAddedRange(change); err != nil {
		return false, err
	}
	pool := p.copyPool(change.Name)
	if len(pool.Ranges) == 0 {
		pool.Site = change.Site
	}
	if change.Masquerades != nil && *change.Masquerades != pool.Masquerades {
		pool.Masquerades, hasChanged = *change.Masquerades, true
	}
	added := PoolRange{Prefix: change.Prefix, State: RangePending, Stamp: change.Stamp}
	index, isFound := pool.searchRanges(change.Prefix)
	switch {
	case !isFound && p.countPoolRanges() >= MaxPoolRangeCount:
		return false, fmt.Errorf("the cluster's pools have the maximum of %d CIDRs", MaxPoolRangeCount)
	case !isFound:
		pool.Ranges, hasChanged = slices.Insert(pool.Ranges, index, added), true
	case pool.Ranges[index].State == RangeDraining:
		pool.Ranges[index], hasChanged = change.beginTransition(pool.Ranges[index], RangePending), true
	}
	p.storePool(pool)
	return hasChanged, nil
}

func (p *Plan) checkAddedRange(change PoolChange) error {
	if err := ValidatePoolName(change.Name); err != nil {
		return err
	}
	if err := p.checkInsideBlock(change.Prefix); err != nil {
		return err
	}
	other, overlapped := p.FindPoolRange(change.Prefix)
	existing := p.FindPool(change.Name)
	switch {
	case other != nil && (other != existing || overlapped.Prefix != change.Prefix):
		return fmt.Errorf("cidr %s overlaps %s of pool %q", change.Prefix, overlapped.Prefix, other.Name)
	case existing == nil || existing.Site == change.Site:
		return nil
	case existing.Site == "":
		return fmt.Errorf("pool %q is for all sites, which cannot change", existing.Name)
	default:
		return fmt.Errorf("pool %q is for site %q, which cannot change; name that site", existing.Name, existing.Site)
	}
}

func (p *Plan) drainPool(change PoolChange) (hasChanged bool) {
	pool := p.copyPool(change.Name)
	for index, listed := range pool.Ranges {
		if listed.State != RangeDraining {
			pool.Ranges[index], hasChanged = change.beginTransition(listed, RangeDraining), true
		}
	}
	p.storePool(pool)
	return hasChanged
}

// completeTransition applies StepActivate or StepDrop.
func (p *Plan) completeTransition(change PoolChange) (hasChanged bool, err error) {
	pool := p.copyPool(change.Name)
	var current PoolRange
	index, isFound := pool.searchRanges(change.Prefix)
	if isFound {
		current = pool.Ranges[index]
	}
	isConfirmed := current.Stamp == change.Stamp
	switch {
	case change.Step == StepActivate && current.State == RangeActive, change.Step == StepDrop && !isFound:
		return false, nil
	case change.Step == StepActivate && current.State == RangePending && isConfirmed:
		pool.Ranges[index] = PoolRange{Prefix: current.Prefix, State: RangeActive}
	case change.Step == StepDrop && current.State == RangeDraining && isConfirmed:
		pool.Ranges = slices.Delete(pool.Ranges, index, index+1)
	default:
		return false, fmt.Errorf("another command has changed cidr %s of pool %q meanwhile", change.Prefix, change.Name)
	}
	p.storePool(pool)
	return true, nil
}

func (p *Pool) searchRanges(prefix netip.Prefix) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.Ranges, prefix, func(listed PoolRange, prefix netip.Prefix) int {
		return listed.Prefix.Compare(prefix)
	})
}

func (p *Plan) countPoolRanges() (count int) {
	for _, pool := range p.Pools {
		count += len(pool.Ranges)
	}
	return count
}

// copyPool returns a modifiable copy of the pool with name, which has no ranges if p lacks that pool.
func (p *Plan) copyPool(name string) Pool {
	pool := Pool{Name: name}
	if existing := p.FindPool(name); existing != nil {
		pool = *existing
		pool.Ranges = slices.Clone(existing.Ranges)
	}
	return pool
}

// storePool replaces Pools by a copy with pool, or without it if it has no ranges.
func (p *Plan) storePool(pool Pool) {
	p.Pools = slices.DeleteFunc(slices.Clone(p.Pools), func(other Pool) bool { return other.Name == pool.Name })
	if index, _ := p.searchPools(pool.Name); len(pool.Ranges) > 0 {
		p.Pools = slices.Insert(p.Pools, index, pool)
	}
}
