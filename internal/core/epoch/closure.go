package epoch

import (
	"cmp"
	"fmt"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// Closure ends, for good, every domain that Open lacks. That includes the domains
// that its creator did not know.
type Closure struct {
	// ID is random.
	ID uint64 `cbor:"1,keyasint"`
	// Open is sorted. It grows by each domain that a host with this closure founds.
	Open []hostid.Domain `cbor:"2,keyasint"`
	// Candidate is the element of Open that the creator proposes as the takeover domain.
	Candidate hostid.Domain `cbor:"3,keyasint"`
}

// Closures is an immutable set of closures. A nil pointer is the empty set.
type Closures struct {
	// Elements is sorted by ID.
	Elements []Closure `cbor:"1,keyasint"`
}

func (c *Closures) getElements() []Closure {
	if c == nil {
		return nil
	}
	return c.Elements
}

// Count returns the number of closures. A host has the closures of every host that it
// has heard from, so a message or an epoch with the same count refers to the same set.
func (c *Closures) Count() uint32 { return uint32(len(c.getElements())) }

// IsClosed reports whether any closure has ended domain.
func (c *Closures) IsClosed(domain hostid.Domain) bool {
	for _, closure := range c.getElements() {
		if _, isOpen := slices.BinarySearch(closure.Open, domain); !isOpen {
			return domain != 0
		}
	}
	return false
}

// IsLocked reports whether the owner or the author of register belongs to a closed domain.
// No host adopts or rewrites such a range, and only the takeover domain takes it over.
func (c *Closures) IsLocked(register ring.Register) bool {
	return c.IsClosed(register.Owner.Domain) || c.IsClosed(register.Author.Domain)
}

// ListOpenDomains returns the domains that every closure keeps open, or nil for the empty set.
func (c *Closures) ListOpenDomains() []hostid.Domain {
	if c.Count() == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Elements[0].Open), c.IsClosed)
}

// FindTakeoverDomain returns the lowest open candidate, or 0 if there is none.
func (c *Closures) FindTakeoverDomain() (lowest hostid.Domain) {
	for _, closure := range c.getElements() {
		if !c.IsClosed(closure.Candidate) {
			lowest = min(cmp.Or(lowest, closure.Candidate), closure.Candidate)
		}
	}
	return lowest
}

// Merge returns the union of both sets, and of the Open lists of each ID. It returns c itself if other adds nothing.
func (c *Closures) Merge(other *Closures) *Closures {
	merged, hasChanged := slices.Clone(c.getElements()), false
	for _, added := range other.getElements() {
		index, found := slices.BinarySearchFunc(merged, added.ID, func(closure Closure, id uint64) int { return cmp.Compare(closure.ID, id) })
		if !found {
			merged = slices.Insert(merged, index, Closure{ID: added.ID, Candidate: added.Candidate})
		}
		open := slices.Concat(merged[index].Open, added.Open)
		slices.Sort(open)
		open = slices.Compact(open)
		hasChanged = hasChanged || len(open) > len(merged[index].Open)
		merged[index].Open = open
	}
	if !hasChanged {
		return c
	}
	return &Closures{merged}
}

// AddOpenDomain returns c with a newly founded domain in the Open list of every closure.
func (c *Closures) AddOpenDomain(founded hostid.Domain) *Closures {
	var additions Closures
	for _, closure := range c.getElements() {
		additions.Elements = append(additions.Elements, Closure{ID: closure.ID, Open: []hostid.Domain{founded}})
	}
	return c.Merge(&additions)
}

// Validate returns an error if a decoded set is malformed.
func (c *Closures) Validate() error {
	for _, closure := range c.getElements() {
		if !slices.Contains(closure.Open, closure.Candidate) || slices.Contains(closure.Open, 0) {
			return fmt.Errorf("closure %016x: the open domains must be non-zero and include the candidate %s", closure.ID, closure.Candidate)
		}
	}
	return nil
}
