package ring

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
)

// minCompactionSize is the least table size that triggers a compaction.
const minCompactionSize = 4096

// hostTable interns identities, so that an entry takes 28 bytes. Index 0 is the
// zero identity.
type hostTable struct {
	slots          []hostSlot
	indexes        map[hostid.ID]uint32
	compactionSize int
}

type hostSlot struct {
	id   hostid.ID
	hash uint64
	// ownedCount and authoredCount are numbers of addresses.
	ownedCount, authoredCount uint32
	// maxPosition is the highest Register.GetPosition that this author's registers have had.
	maxPosition uint32
}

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

func (t *hostTable) packRegister(register Register) packedRegister {
	return packedRegister{register.Version, t.internID(register.Owner), t.internID(register.Author), register.AuthorEpoch, register.Sequence}
}

func (t *hostTable) unpackRegister(packed packedRegister) Register {
	return Register{packed.version, t.slots[packed.owner].id, t.slots[packed.author].id, packed.authorEpoch, packed.sequence}
}

func (t *hostTable) needsCompaction() bool { return len(t.slots) >= t.compactionSize }

// compactHosts drops the identities that no entry refers to. Without it the
// table would grow with every host that ever joined.
func (r *Ring) compactHosts() {
	previous := r.hosts
	r.hosts = newHostTable()
	for _, current := range r.buckets {
		for index := range current.entries {
			packed := &current.entries[index].packedRegister
			*packed = r.hosts.packRegister(previous.unpackRegister(*packed))
		}
	}
	for index := range r.hosts.slots {
		r.hosts.slots[index] = previous.slots[previous.indexes[r.hosts.slots[index].id]]
	}
	r.hosts.compactionSize = max(minCompactionSize, 2*len(r.hosts.slots))
}
