package block

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

const (
	// DefaultPool is the name of the addresses outside all pools, as the protocol writes it.
	DefaultPool = ""
	// DefaultPoolLabel is that name as users write it. No Pool has it.
	DefaultPoolLabel = "default"
	// MaxPoolRangeCount limits the ranges of all pools together.
	MaxPoolRangeCount = 256
)

// poolNamePattern is a DNS label, which every runtime accepts as the value of an option or an annotation.
var poolNamePattern = regexp.MustCompile(`^[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?$`)

// Pool is a set of addresses that only the requests with its name get.
type Pool struct {
	Name string `cbor:"1,keyasint"`
	// Site, if not empty, has the only hosts that allocate from the pool. It never changes.
	Site string `cbor:"2,keyasint,omitempty"`
	// Masquerades lets a host masquerade the pool's addresses, as it does those of DefaultPool.
	Masquerades bool `cbor:"3,keyasint,omitempty"`
	// Ranges is not empty, and is sorted by address.
	Ranges []PoolRange `cbor:"4,keyasint"`
}

// PoolRange is one CIDR of a pool. It lies in one block, and overlaps no other range of any pool.
type PoolRange struct {
	Prefix netip.Prefix `cbor:"1,keyasint"`
	State  RangeState   `cbor:"2,keyasint"`
	// Stamp is the PoolChange.Stamp that made the range pending or draining.
	Stamp uint64 `cbor:"3,keyasint,omitempty"`
	// IsReversed means that a pending range has been active before, or that a draining one has not.
	IsReversed bool `cbor:"4,keyasint,omitempty"`
}

// hasBeenActive reports whether the pool's containers may have addresses of r.
func (r PoolRange) hasBeenActive() bool { return (r.State == RangePending) == r.IsReversed }

// RangeState says who gets the addresses of a PoolRange. model/plan/pools.pml has the transitions.
type RangeState uint8

// The states. No request gets an address of a pending or draining range, because a
// host that is cut off may still allocate from it under an earlier plan.
const (
	RangePending RangeState = iota + 1
	RangeActive
	RangeDraining
)

func (s RangeState) String() string {
	return [...]string{RangePending: "pending", RangeActive: "active", RangeDraining: "draining"}[s]
}

// ValidatePoolName returns an error unless a Pool can have name.
func ValidatePoolName(name string) error {
	switch {
	case name == DefaultPoolLabel:
		return fmt.Errorf("the pool name %q stands for the addresses outside all pools", name)
	case !poolNamePattern.MatchString(name):
		return fmt.Errorf("the pool name %.100q must have 1 to 63 lower-case letters, digits and inner hyphens", name)
	}
	return nil
}

// ParsePoolName converts the pool that a user has requested, which may be empty or DefaultPoolLabel.
func ParsePoolName(text string) (name string, err error) {
	if text == "" || text == DefaultPoolLabel {
		return DefaultPool, nil
	}
	return text, ValidatePoolName(text)
}

// FormatPoolName is the inverse of ParsePoolName.
func FormatPoolName(name string) string {
	if name == DefaultPool {
		return DefaultPoolLabel
	}
	return name
}

// PermitsSite reports whether the hosts of site may allocate from p.
func (p *Pool) PermitsSite(site string) bool { return p.Site == "" || p.Site == site }

// HasState reports whether a range of p is in state.
func (p *Pool) HasState(state RangeState) bool {
	return slices.ContainsFunc(p.Ranges, func(listed PoolRange) bool { return listed.State == state })
}

// FindPool returns the pool with name, or nil. The caller must not modify it.
func (p *Plan) FindPool(name string) *Pool {
	if index, isFound := p.searchPools(name); isFound {
		return &p.Pools[index]
	}
	return nil
}

func (p *Plan) searchPools(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.Pools, name, func(pool Pool, name string) int {
		return strings.Compare(pool.Name, name)
	})
}

// FindPoolRange returns a range that overlaps prefix, and its pool. That is nil if there is none.
func (p *Plan) FindPoolRange(prefix netip.Prefix) (*Pool, PoolRange) {
	for index := range p.Pools {
		for _, listed := range p.Pools[index].Ranges {
			if listed.Prefix.Overlaps(prefix) {
				return &p.Pools[index], listed
			}
		}
	}
	return nil, PoolRange{}
}

// LookupPool is FindPoolRange for one offset.
func (p *Plan) LookupPool(offset Offset) (*Pool, PoolRange) {
	address := p.ToAddress(offset)
	return p.FindPoolRange(netip.PrefixFrom(address, address.BitLen()))
}

// CollectPoolOffsets returns the offsets of the pool with name, which may be DefaultPool, in any state.
func (p *Plan) CollectPoolOffsets(name string) *Set {
	var offsets Set
	for _, pool := range p.Pools {
		for _, listed := range pool.Ranges {
			if span, _ := p.ToSpan(listed.Prefix); name == pool.Name || name == DefaultPool {
				offsets.AddSpan(span)
			}
		}
	}
	if name == DefaultPool {
		offsets.Flip(0, uint64(p.Size()))
	}
	return &offsets
}

// CollectChangingOffsets returns the offsets of the pending and the draining ranges.
func (p *Plan) CollectChangingOffsets() *Set {
	var offsets Set
	for _, pool := range p.Pools {
		for _, listed := range pool.Ranges {
			if span, _ := p.ToSpan(listed.Prefix); listed.State != RangeActive {
				offsets.AddSpan(span)
			}
		}
	}
	return &offsets
}

// ListUnmasqueradedPrefixes returns the CIDRs of both families whose containers keep their source address.
func (p *Plan) ListUnmasqueradedPrefixes() (prefixes []netip.Prefix) {
	for _, pool := range p.Pools {
		for _, listed := range pool.Ranges {
			if span, _ := p.ToSpan(listed.Prefix); !pool.Masquerades && listed.hasBeenActive() {
				prefixes = append(prefixes, p.ToPrefixes(span)...)
			}
		}
	}
	return prefixes
}

// validatePools returns an error unless changes could have produced Pools.
func (p *Plan) validatePools() error {
	var prefixes []netip.Prefix
	for index, pool := range p.Pools {
		if len(pool.Ranges) == 0 || (index > 0 && pool.Name <= p.Pools[index-1].Name) {
			return errors.New("the pools are empty, duplicated or not sorted")
		}
		if err := ValidatePoolName(pool.Name); err != nil {
			return err
		}
		for _, listed := range pool.Ranges {
			if err := p.checkInsideBlock(listed.Prefix); err != nil {
				return err
			}
			if listed.State < RangePending || listed.State > RangeDraining {
				return fmt.Errorf("cidr %s of pool %q has the state %d", listed.Prefix, pool.Name, listed.State)
			}
			prefixes = append(prefixes, listed.Prefix)
		}
	}
	if len(prefixes) > MaxPoolRangeCount {
		return fmt.Errorf("the pools have %d CIDRs, which exceeds the maximum of %d", len(prefixes), MaxPoolRangeCount)
	}
	slices.SortFunc(prefixes, func(first, second netip.Prefix) int { return first.Addr().Compare(second.Addr()) })
	for index := 1; index < len(prefixes); index++ {
		if prefixes[index-1].Overlaps(prefixes[index]) {
			return fmt.Errorf("the pools' cidrs %s and %s overlap", prefixes[index-1], prefixes[index])
		}
	}
	return nil
}
