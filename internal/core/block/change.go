package block

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
)

// Limits on a plan, which every host holds and which travels in one frame.
const (
	MaxBlockCount       = 64
	MaxPlanSize         = 1 << 25
	MaxReservationCount = 4096
	// MaxIPv6PrefixLength leaves 32 bits for the offset.
	MaxIPv6PrefixLength = 96
	MinIPv6PrefixLength = 32
)

// Change is one operator's command on a plan. Exactly one of the first four fields and Pool is set.
type Change struct {
	AddedBlock *Block       `cbor:"1,keyasint,omitempty"`
	IPv6Prefix netip.Prefix `cbor:"2,keyasint,omitzero"`
	Reserved   *Reservation `cbor:"3,keyasint,omitempty"`
	Unreserved netip.Prefix `cbor:"4,keyasint,omitzero"`
	// IsUnrouted is the Entry.IsUnrouted of AddedBlock.
	IsUnrouted bool `cbor:"5,keyasint,omitempty"`
	// IsNested lets Unreserved name one of Plan.NestedOffsets. Otherwise a part of a reservation is an error.
	IsNested bool `cbor:"6,keyasint,omitempty"`
	// RecordsEnd moves that offset to Plan.EndedOffsets. It needs replica.FeatureEndedReservations.
	RecordsEnd bool `cbor:"7,keyasint,omitempty"`
	// Pool needs replica.FeaturePools.
	Pool *PoolChange `cbor:"8,keyasint,omitempty"`
}

// Apply returns a copy of p with change, under the same Revision, or p itself if
// the change is in effect already.
func (p *Plan) Apply(change Change) (*Plan, error) {
	next := *p
	var hasChanged bool
	var err error
	switch nestedOffset, isNested := p.findNestedChange(change); {
	case isNested:
		hasChanged, err = next.changeNested(nestedOffset, change)
	case change.AddedBlock != nil:
		hasChanged, err = next.addBlock(*change.AddedBlock, change.IsUnrouted)
	case change.IPv6Prefix.IsValid():
		hasChanged, err = next.enableIPv6(change.IPv6Prefix)
	case change.Reserved != nil:
		hasChanged, err = next.addReservation(*change.Reserved)
	case change.Unreserved.IsValid():
		hasChanged, err = next.removeReservation(change.Unreserved)
	case change.Pool != nil:
		hasChanged, err = next.changePool(*change.Pool)
	default:
		err = errors.New("the change of the address plan is empty")
	}
	if !hasChanged || err != nil {
		return p, err
	}
	next.normalizeNested()
	return &next, nil
}

func (p *Plan) addBlock(added Block, isUnrouted bool) (hasChanged bool, err error) {
	if err := added.checkFields(); err != nil {
		return false, err
	}
	spanCount := len(added.Reserved)
	for _, entry := range p.Entries {
		spanCount += len(entry.Block.Reserved)
		switch {
		case entry.Block.Equal(added):
			return false, nil
		case entry.Block.Prefix == added.Prefix:
			return false, fmt.Errorf("the cluster already has [%.200s], whose gateway and exclusions cannot change; use a reservation", entry.Block)
		case entry.Block.Prefix.Overlaps(added.Prefix):
			return false, fmt.Errorf("cidr %s overlaps the cluster's block %s", added.Prefix, entry.Block.Prefix)
		}
	}
	switch {
	case len(p.Entries) == MaxBlockCount:
		return false, fmt.Errorf("the cluster has the maximum of %d blocks", MaxBlockCount)
	case p.Size()+added.Size() > MaxPlanSize:
		return false, fmt.Errorf("cidr %s would give the cluster %d addresses; the limit is %d", added.Prefix, p.Size()+added.Size(), MaxPlanSize)
	case spanCount > MaxReservationCount:
		return false, fmt.Errorf("all blocks together would have %d excluded ranges; the limit is %d", spanCount, MaxReservationCount)
	}
	p.Entries = append(slices.Clip(p.Entries), Entry{Base: p.Size(), Block: added, IsUnrouted: isUnrouted})
	return true, nil
}

func (p *Plan) enableIPv6(prefix netip.Prefix) (hasChanged bool, err error) {
	switch {
	case prefix == p.IPv6Prefix:
		return false, nil
	case !prefix.Addr().Is6() || prefix.Addr().Is4In6() || !prefix.Addr().IsGlobalUnicast():
		return false, fmt.Errorf("prefix %s is not a global or unique local IPv6 prefix", prefix)
	case prefix != prefix.Masked():
		return false, fmt.Errorf("prefix %s has host bits set; its network is %s", prefix, prefix.Masked())
	case prefix.Bits() < MinIPv6PrefixLength || prefix.Bits() > MaxIPv6PrefixLength:
		return false, fmt.Errorf("prefix %s: the length must be from %d to %d", prefix, MinIPv6PrefixLength, MaxIPv6PrefixLength)
	case p.IPv6Prefix.IsValid():
		return false, fmt.Errorf("the cluster already has the IPv6 prefix %s, which cannot change", p.IPv6Prefix)
	}
	p.IPv6Prefix = prefix
	return true, nil
}

func (p *Plan) checkInsideBlock(prefix netip.Prefix) error {
	if prefix != prefix.Masked() {
		return fmt.Errorf("cidr %s has host bits set; its network is %s", prefix, prefix.Masked())
	}
	if _, isInside := p.ToSpan(prefix); !isInside {
		return fmt.Errorf("cidr %s is not inside one of the cluster's IPv4 blocks; its prefixes are %s", prefix, p.FormatPrefixes())
	}
	return nil
}

// findReservation returns the index of the reservation of prefix, or that at
// which it would be inserted. It fails if prefix overlaps another one.
func (p *Plan) findReservation(prefix netip.Prefix) (index int, isFound bool, err error) {
	if err := p.checkInsideBlock(prefix); err != nil {
		return 0, false, err
	}
	index, isFound = p.searchReservations(prefix)
	if isFound && p.Reservations[index].Prefix != prefix {
		return 0, false, fmt.Errorf("cidr %s overlaps the reservation %s", prefix, p.Reservations[index].Prefix)
	}
	return index, isFound, nil
}

// searchReservations is findReservation for any reservation that overlaps prefix.
func (p *Plan) searchReservations(prefix netip.Prefix) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.Reservations, prefix, func(existing Reservation, prefix netip.Prefix) int {
		if existing.Prefix.Overlaps(prefix) {
			return 0
		}
		return existing.Prefix.Addr().Compare(prefix.Addr())
	})
}

func (p *Plan) addReservation(added Reservation) (hasChanged bool, err error) {
	index, isFound, err := p.findReservation(added.Prefix)
	isRepeated := isFound && p.Reservations[index] == added
	switch {
	case err != nil || isRepeated:
		return false, err
	case isFound:
		p.Reservations = slices.Clone(p.Reservations)
		p.Reservations[index] = added
	case p.hasMaxReservations():
		return false, errMaxReservations
	default:
		p.Reservations = slices.Insert(slices.Clip(p.Reservations), index, added)
	}
	return true, nil
}

func (p *Plan) removeReservation(prefix netip.Prefix) (hasChanged bool, err error) {
	index, isFound, err := p.findReservation(prefix)
	if err != nil && p.containsOnlyShared(prefix) {
		return false, nil
	} else if isFound {
		p.Reservations = slices.Delete(slices.Clone(p.Reservations), index, index+1)
	}
	return isFound, err
}

// Validate returns an error unless changes could have produced the decoded plan p.
func (p *Plan) Validate() error {
	if len(p.Entries) == 0 {
		return errors.New("the address plan has no block")
	}
	rebuilt, err := NewPlan(p.Entries[0].Block), p.Entries[0].Block.checkFields()
	for index := 1; index < len(p.Entries) && err == nil; index++ {
		_, err = rebuilt.addBlock(p.Entries[index].Block, p.Entries[index].IsUnrouted)
	}
	if err == nil && p.IPv6Prefix.IsValid() {
		_, err = rebuilt.enableIPv6(p.IPv6Prefix)
	}
	for index := 0; index < len(p.Reservations) && err == nil; index++ {
		var insertionIndex int
		insertionIndex, _, err = rebuilt.findReservation(p.Reservations[index].Prefix)
		if rebuilt.Reservations = p.Reservations[:index+1]; err == nil && insertionIndex != index {
			err = errors.New("the reservations are duplicated or not sorted")
		}
	}
	if err == nil && !slices.EqualFunc(p.Entries, rebuilt.Entries, Entry.isEqual) {
		err = errors.New("the blocks do not take consecutive offsets")
	}
	if err == nil {
		err = errors.Join(p.validateNested(p.NestedOffsets), p.validateNested(p.EndedOffsets), p.validatePools())
	}
	if err != nil {
		return fmt.Errorf("revision %d of the address plan: %w", p.Revision, err)
	}
	return nil
}

func (e Entry) isEqual(other Entry) bool { return e.Base == other.Base && e.Block.Equal(other.Block) }

// Extends reports whether p gives every offset of earlier the same addresses.
func (p *Plan) Extends(earlier *Plan) bool {
	return len(p.Entries) >= len(earlier.Entries) && slices.EqualFunc(p.Entries[:len(earlier.Entries)], earlier.Entries, Entry.isEqual) &&
		(!earlier.IPv6Prefix.IsValid() || p.IPv6Prefix == earlier.IPv6Prefix)
}

// CountCommonOffsets returns the number of offsets in the leading blocks that both plans have.
func (p *Plan) CountCommonOffsets(other *Plan) (count uint32) {
	for index := range min(len(p.Entries), len(other.Entries)) {
		if !p.Entries[index].isEqual(other.Entries[index]) {
			break
		}
		count = p.Entries[index].Span().End
	}
	return count
}

// checkFields returns an error unless New could have returned the decoded block b.
func (b Block) checkFields() error {
	plain, err := New(b.Prefix, b.Gateway, nil)
	if err != nil {
		return err
	}
	var reserved Set
	for _, span := range slices.Concat(plain.Reserved, b.Reserved) {
		if err := span.Validate(b.Size()); err != nil {
			return err
		}
		reserved.AddSpan(span)
	}
	if plain.Reserved = slices.Collect(reserved.Spans()); !plain.Equal(b) {
		return fmt.Errorf("the reserved addresses of cidr %s are incomplete or not sorted", b.Prefix)
	}
	return nil
}
