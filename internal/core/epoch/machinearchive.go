package epoch

import (
	"math"
	"slices"
)

// MachineArchive is a set of the entries that the epochs' histories of former machines have held. It only grows.
// Unlike a history, it is no part of an epoch, so its size costs the other hosts nothing.
type MachineArchive struct {
	// entries is sorted.
	entries []FormerMachine
}

// ArchiveRange describes the entries of an archive that follow the previous range, up to Last.
type ArchiveRange struct {
	_        struct{} `cbor:",toarray"`
	Last     FormerMachine
	Checksum uint64
}

// ArchivePageSize is the number of entries of an ArchiveRange. FindDifference returns at most twice as many.
const ArchivePageSize = 4096

// ListEntries returns the sorted entries. The caller must not modify them.
func (a *MachineArchive) ListEntries() []FormerMachine { return a.entries }

// AddEntries returns those of entries that were new.
func (a *MachineArchive) AddEntries(entries []FormerMachine) (added []FormerMachine) {
	for _, entry := range entries {
		if _, found := slices.BinarySearch(a.entries, entry); !found {
			added = append(added, entry)
		}
	}
	slices.Sort(added)
	added = slices.Compact(added)
	end := len(a.entries)
	a.entries = append(a.entries, added...)
	for index, entry := range slices.Backward(added) {
		position, _ := slices.BinarySearch(a.entries[:end], entry)
		copy(a.entries[position+index+1:], a.entries[position:end])
		a.entries[position+index], end = entry, position
	}
	return added
}

func (a *MachineArchive) listEntriesFrom(first FormerMachine) []FormerMachine {
	index, _ := slices.BinarySearch(a.entries, first)
	return a.entries[index:]
}

// ListEarlierHolders returns an entry of another node for each member of epochs whose machine ID has one, and is not in isShared.
func (a *MachineArchive) ListEarlierHolders(epochs []*Epoch, isShared map[string]bool) (holders []FormerMachine) {
	for _, newest := range epochs {
		for _, member := range newest.Members {
			if member.MachineID == "" || isShared[member.MachineID] {
				continue
			}
			own := hashMachine(member)
			candidates := a.listEntriesFrom(own >> formerNodeBits << formerNodeBits)
			if len(candidates) > 0 && candidates[0] == own {
				candidates = candidates[1:]
			}
			if len(candidates) > 0 && (candidates[0]^own)>>formerNodeBits == 0 {
				holders = append(holders, candidates[0])
			}
		}
	}
	return holders
}

func sumEntries(entries []FormerMachine) (sum uint64) {
	for _, entry := range entries {
		sum += uint64(entry)
	}
	return sum
}

// DescribeRanges returns ranges that cover every value from first on.
func (a *MachineArchive) DescribeRanges(first FormerMachine) (ranges []ArchiveRange) {
	for page := range slices.Chunk(a.listEntriesFrom(first), ArchivePageSize) {
		ranges = append(ranges, ArchiveRange{Last: page[len(page)-1], Checksum: sumEntries(page)})
	}
	if len(ranges) == 0 {
		ranges = make([]ArchiveRange, 1)
	}
	ranges[len(ranges)-1].Last = math.MaxUint64
	return ranges
}

// FindDifference returns the entries of the first of ranges in which a may have more than the archive that they describe.
// next is the value from which the comparison continues, or 0 at its end.
func (a *MachineArchive) FindDifference(first FormerMachine, ranges []ArchiveRange) (entries []FormerMachine, next FormerMachine) {
	remaining := a.listEntriesFrom(first)
	for _, other := range ranges {
		count, found := slices.BinarySearch(remaining, other.Last)
		if found {
			count++
		}
		entries, remaining = remaining[:count], remaining[count:]
		switch {
		case count == 0 || sumEntries(entries) == other.Checksum:
		case count > 2*ArchivePageSize:
			return entries[:2*ArchivePageSize], entries[2*ArchivePageSize]
		default:
			return entries, other.Last + 1
		}
	}
	return nil, 0
}
