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
	return len(p.Reservations)+len(p.NestedOffsets) >= MaxReservationCount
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

// HasNestedReservation reports whether prefix is the address of one of NestedOffsets.
func (p *Plan) HasNestedReservation(prefix netip.Prefix) bool {
	return slices.ContainsFunc(p.NestedOffsets, func(offset Offset) bool { return p.createSharedReservation(offset).Prefix == prefix })
}

func (p *Plan) setNested(offset Offset, isReserved bool) (hasChanged bool, err error) {
	switch index, isFound := slices.BinarySearch(p.NestedOffsets, offset); {
	case isFound == isReserved:
		return false, nil
	case isFound:
		p.NestedOffsets = slices.Delete(slices.Clone(p.NestedOffsets), index, index+1)
	case p.hasMaxReservations():
		return false, errMaxReservations
	default:
		p.NestedOffsets = slices.Insert(slices.Clip(p.NestedOffsets), index, offset)
	}
	return true, nil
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
}

// containsOnlyShared reports whether prefix is valid, and has only such reservations as outlast its own.
func (p *Plan) containsOnlyShared(prefix netip.Prefix) bool {
	_, isInside := p.ToSpan(prefix)
	return isInside && prefix == prefix.Masked() &&
		!slices.ContainsFunc(p.Reservations, func(other Reservation) bool { return !other.IsShared && other.Prefix.Overlaps(prefix) })
}

func (p *Plan) validateNested() error {
	for index, offset := range p.NestedOffsets {
		if offset >= p.Size() || !p.findWiderReservation(offset).IsStatic || (index > 0 && offset <= p.NestedOffsets[index-1]) {
			return fmt.Errorf("the nested offset %d is duplicated, not sorted or outside the static reservations", offset)
		}
	}
	return nil
}
