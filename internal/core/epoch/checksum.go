package epoch

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/hostid"
)

// Deltas carry a checksum, so these functions are part of the wire and disk formats.

// computeChecksum hashes everything that an epoch inherits from a delta's base.
func (e *Epoch) computeChecksum(tableHash uint64) uint32 {
	hash := xxh3.HashStringSeed(e.Site, tableHash^e.Recovery.Ballot.Nonce)
	for _, voter := range e.Voters {
		hash = hashID(voter, hash)
	}
	return uint32(hashExtensions(e.Extensions, hash))
}

// hashTable is a sum, so that a delta updates it in time proportional to its size.
func hashTable(members []*Member) uint64 {
	var sum uint64
	for _, member := range members {
		sum += hashMember(member)
	}
	return sum
}

func hashMember(member *Member) uint64 {
	hash := hashID(member.ID, uint64(member.LastAnswered)<<32|uint64(member.LastEligible)) + uint64(member.State)
	hash += member.ChangeCount << 8
	for _, text := range [...]string{member.Name, member.Endpoint, member.MachineID} {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return hash
}

func hashID(id hostid.ID, seed uint64) uint64 {
	var buffer [24]byte
	binary.LittleEndian.PutUint64(buffer[0:], uint64(id.Domain)<<32|uint64(id.Epoch))
	binary.LittleEndian.PutUint64(buffer[8:], uint64(id.Node))
	binary.LittleEndian.PutUint64(buffer[16:], seed)
	return xxh3.Hash(buffer[:])
}
