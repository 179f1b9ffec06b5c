package block

import (
	"fmt"
	"net/netip"
	"slices"
)

// A static reservation lets a request name any of its addresses. So an address that hosts share
// needs its own reservation even there. No other reservation can be inside another one.

var errMaxReservations = fmt.Errorf("the cluster has the maximum of %d reservations", MaxReservationCount)

func (p *Plan) hasMaxReservations() bool {
	return len(p.Reservations)+len(p.NestedOffsets)+len(p.EndedOffsets) >= MaxReservationCount
}

// ListReservations returns Reservations and those of NestedOffsets, sorted by address.
func (p *Plan) ListReservations() []Reservation { return p.mergeShared(p.NestedOffsets) }

func (p *Plan) mergeShared(offsets []Offset) []Reservation {
	merged := slices.Clone(p.Reservations)
	for _, offset := range offsets {
		merged = append(merged, p.createSharedReservation(offset))
	}
	slices.SortStableFunc(merged, func(left, right Reservation) int { return left.Prefix.Addr().Compare(right.Prefix.Addr()) })
	return merged
}

func (p *Plan) createSharedReservation(offset Offset) Reservation {
	address := p.ToAddress(offset)
	return Reservation{Prefix: netip.PrefixFrom(address, address.BitLen()), IsStatic: true, IsShared: true}
}

// findWiderReservation returns the reservation of several addresses that contains offset, or else a zero value.
func (p *Plan) findWiderReservation(offset Offset) Reservation {
	prefix := p.createSharedReservation(offset).Prefix
	if index, isFound := p.searchReservations(prefix); isFound && p.Reservations[index].Prefix != prefix {
		return p.Reservations[index]
	}
	return Reservation{}
}

// findNestedChange returns the offset whose nested reservation change adds or ends, if any.
func (p *Plan) findNestedChange(change Change) (_ Offset, isNested bool) {
	if added := change.Reserved; added != nil {
		offset, isInside := p.ToOffset(added.Prefix.Addr())
		return offset, isInside && *added == p.createSharedReservation(offset) && p.findWiderReservation(offset).IsStatic
	}
	offset, isInside := p.ToOffset(change.Unreserved.Addr())
	return offset, change.IsNested && isInside && p.findWiderReservation(offset).IsStatic
}

// IsNestedOrEnded reports whether prefix is the address of one of NestedOffsets or EndedOffsets.
func (p *Plan) IsNestedOrEnded(prefix netip.Prefix) bool {
	hasPrefix := func(offset Offset) bool { return p.createSharedReservation(offset).Prefix == prefix }
	return slices.ContainsFunc(slices.Concat(p.NestedOffsets, p.EndedOffsets), hasPrefix)
}

// changeNested adds or ends the nested reservation of offset.
func (p *Plan) changeNested(offset Offset, change Change) (hasChanged bool, err error) {
	isReserved := change.Reserved != nil
	if slices.Contains(p.NestedOffsets, offset) == isReserved {
		return false, nil
	}
	p.EndedOffsets = setOffset(p.EndedOffsets, offset, change.RecordsEnd && !isReserved)
	if isReserved && p.hasMaxReservations() {
		return false, errMaxReservations
	}
	p.NestedOffsets = setOffset(p.NestedOffsets, offset, isReserved)
	return true, nil
}

// setOffset returns the sorted offsets with or without offset. It does not modify them.
func setOffset(offsets []Offset, offset Offset, isIncluded bool) []Offset {
	switch index, isFound := slices.BinarySearch(offsets, offset); {
	case isFound == isIncluded:
		return offsets
	case isFound:
		return slices.Delete(slices.Clone(offsets), index, index+1)
	default:
		return slices.Insert(slices.Clip(offsets), index, offset)
	}
}

// normalizeNested follows each change. A nested reservation outlasts the wider one, unless that stops being static.
func (p *Plan) normalizeNested() {
	var nested, uncovered []Offset
	for _, offset := range p.NestedOffsets {
		if wider := p.findWiderReservation(offset); wider.IsStatic {
			nested = append(nested, offset)
		} else if !wider.Prefix.IsValid() {
			uncovered = append(uncovered, offset)
		}
	}
	p.NestedOffsets, p.Reservations = nested, p.mergeShared(uncovered)
	isUncovered := func(offset Offset) bool { return !p.findWiderReservation(offset).IsStatic }
	p.EndedOffsets = slices.DeleteFunc(slices.Clone(p.EndedOffsets), isUncovered)
}

// containsOnlyShared reports whether prefix is valid, and has only such reservations as outlast its own.
func (p *Plan) containsOnlyShared(prefix netip.Prefix) bool {
	_, isInside := p.ToSpan(prefix)
	return isInside && prefix == prefix.Masked() &&
		!slices.ContainsFunc(p.Reservations, func(other Reservation) bool { return !other.IsShared && other.Prefix.Overlaps(prefix) })
}

func (p *Plan) validateNested(offsets []Offset) error {
	for index, offset := range offsets {
		if offset >= p.Size() || !p.findWiderReservation(offset).IsStatic || (index > 0 && offset <= offsets[index-1]) {
			return fmt.Errorf("the nested offset %d is duplicated, not sorted or outside the static reservations", offset)
		}
	}
	return nil
}
