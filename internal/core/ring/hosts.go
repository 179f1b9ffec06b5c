package ring

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
)

// minCompactionSize is the least table size that triggers a compaction.
const minCompactionSize = 4096

// hostTable interns identities, so that an entry takes 28 bytes. Index 0 is the
// zero identity. indexes locates the slots of incarnation 0, which also stand for owners.
type hostTable struct {
	slots          []hostSlot
	indexes        map[hostid.ID]uint32
	compactionSize int
}

type hostSlot struct {
	id   hostid.ID
	hash uint64
	// incarnation is that of a Writer. nextIndex is the next slot with the same id, or 0.
	incarnation, nextIndex uint32
	// ownedCount is a number of addresses.
	ownedCount uint32
}

func (s *hostSlot) getWriter() Writer { return Writer{s.id, s.incarnation} }

func newHostTable() hostTable {
	return hostTable{
		slots:          []hostSlot{{}},
		indexes:        map[hostid.ID]uint32{{}: 0},
		compactionSize: minCompactionSize,
	}
}

func (t *hostTable) copyTable() hostTable {
	return hostTable{slices.Clone(t.slots), maps.Clone(t.indexes), t.compactionSize}
}

func (t *hostTable) internID(id hostid.ID) uint32 {
	index, found := t.indexes[id]
	if !found {
		index = uint32(len(t.slots))
		t.indexes[id] = index
		t.slots = append(t.slots, hostSlot{id: id, hash: hashID(id)})
	}
	return index
}

// findWriter returns the index of writer's slot, or 0.
func (t *hostTable) findWriter(writer Writer) uint32 {
	index := t.indexes[writer.Author]
	for index != 0 && t.slots[index].incarnation != writer.Incarnation {
		index = t.slots[index].nextIndex
	}
	return index
}

func (t *hostTable) internWriter(writer Writer) uint32 {
	if writer.Incarnation == 0 {
		return t.internID(writer.Author)
	}
	index := t.findWriter(writer)
	if index == 0 {
		firstIndex := t.internID(writer.Author)
		first := &t.slots[firstIndex]
		added := hostSlot{id: writer.Author, hash: hashWords(first.hash, uint64(writer.Incarnation)), incarnation: writer.Incarnation, nextIndex: first.nextIndex}
		index = uint32(len(t.slots))
		first.nextIndex = index
		t.slots = append(t.slots, added)
	}
	return index
}

func (t *hostTable) packRegister(register Register) packedRegister {
	return packedRegister{register.Version, t.internID(register.Owner), t.internWriter(register.GetWriter()), register.PackEpochAndPin(), register.Sequence}
}

func (t *hostTable) unpackRegister(packed packedRegister) Register {
	author := &t.slots[packed.author]
	authorEpoch, isPinned := UnpackEpochAndPin(packed.authorEpoch)
	return Register{packed.version, t.slots[packed.owner].id, author.id, authorEpoch, author.incarnation, packed.sequence, isPinned}
}

func (t *hostTable) needsCompaction() bool { return len(t.slots) >= t.compactionSize }

// compactHosts drops the identities that no entry refers to. Without it the
// table would grow with every host that ever joined.
func (r *Ring) compactHosts() {
	previous := r.hosts
	r.hosts = newHostTable()
	// newIndexes is 0 for a slot that no entry so far refers to.
	newIndexes := make([]uint32, len(previous.slots))
	translateIndex := func(index uint32) uint32 {
		if index != 0 && newIndexes[index] == 0 {
			newIndexes[index] = r.hosts.internWriter(previous.slots[index].getWriter())
			r.hosts.slots[newIndexes[index]].ownedCount = previous.slots[index].ownedCount
		}
		return newIndexes[index]
	}
	r.hosts.slots[0].ownedCount = previous.slots[0].ownedCount
	for bucketIndex := range r.buckets {
		current := &r.buckets[bucketIndex]
		current.prepareWrite(len(current.entries))
		for index := range current.entries {
			packed := &current.entries[index].packedRegister
			packed.owner, packed.author = translateIndex(packed.owner), translateIndex(packed.author)
		}
	}
	r.hosts.compactionSize = max(minCompactionSize, 2*len(r.hosts.slots))
}
