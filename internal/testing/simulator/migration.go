package simulator

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator/disk"
)

// The log's entry kinds whose payload depends on the cluster version.
const (
	entryGenesis     = env.ReplicaEntries
	entryRecords     = env.ReplicaEntries + 1
	entryFlags       = env.ReplicaEntries + 4
	entryPlan        = env.ReplicaEntries + 5
	entryExport      = env.MembershipEntries + 1
	entryStoredWrite = env.MembershipEntries + 3
)

// firstVersionByEntry holds the entry kinds that a log of cluster version 1 lacks.
var firstVersionByEntry = map[env.EntryKind]replica.Version{
	env.AttributeEntries:      replica.Version2, // Attributes
	env.AttributeEntries + 1:  replica.Version2, // Boot
	env.AttributeEntries + 2:  replica.Version2, // Pin
	env.AttributeEntries + 3:  replica.Version4, // Static request
	env.AttributeEntries + 4:  replica.Version4, // Its withdrawal
	env.ReplicaEntries + 7:    replica.Version3, // Version vector
	env.MembershipEntries + 7: replica.Version3, // Unreported addresses
	env.AllocatorEntries + 4:  replica.Version4, // Change count
	env.AllocatorEntries + 5:  replica.Version4, // End of a quarantine
	env.NodeEntries + 1:       replica.Version4, // Peers' change counts
	env.NodeEntries + 2:       replica.Version4, // Deferral
	env.NodeEntries + 3:       replica.Version4, // Joiner
}

// DowngradeImage removes from an image of cluster version 4 what a daemon at version would not have written.
// It leaves the epochs unchanged. test/compatibility has the logs of real releases.
func DowngradeImage(image disk.Image, version replica.Version) disk.Image {
	return image.ConvertEntries(func(kind env.EntryKind, payload []byte) []byte {
		switch {
		case version < firstVersionByEntry[kind]:
			return nil
		case kind == entryFlags:
			return convertPayload(payload, func(flags *replica.Flags) { *flags = *flags&replica.ImportComplete | version.Flags() })
		case kind == entryGenesis:
			return convertPayload(payload, func(genesis *replica.Genesis) {
				genesis.IsUnrouted = false
				if version == replica.Version1 {
					genesis.PlanDomain = 0
				}
			})
		case kind == entryPlan:
			return convertPayload(payload, downgradePlan)
		case kind == entryExport || kind == entryStoredWrite:
			return convertPayload(payload, func(stored *storedWrite) { downgradeWrite(stored, version) })
		case kind == entryRecords && version < replica.Version3:
			return removeSequences(payload)
		}
		return payload
	})
}

func convertPayload[Value any](payload []byte, convert func(*Value)) []byte {
	var value Value
	if err := codec.Decode(payload, &value); err != nil {
		panic(fmt.Sprintf("simulator: cannot decode a log entry as %T: %v", value, err))
	}
	convert(&value)
	return codec.Encode(&value)
}

func downgradePlan(plan *block.Plan) {
	for index := range plan.Entries {
		plan.Entries[index].IsUnrouted = false
	}
	for index := range plan.Reservations {
		plan.Reservations[index].IsShared = false
	}
}

// storedWrite is the payload of entryExport and entryStoredWrite.
type storedWrite struct {
	Header cbor.RawMessage         `cbor:"1,keyasint"`
	Write  map[int]cbor.RawMessage `cbor:"2,keyasint"`
}

func downgradeWrite(stored *storedWrite, version replica.Version) {
	const exportsKey, changeCountKey = 3, 4
	delete(stored.Write, changeCountKey)
	if exports, hasExports := stored.Write[exportsKey]; hasExports && version < replica.Version3 {
		stored.Write[exportsKey] = convertPayload(exports, func(records *ring.Records) { clearSequences(*records) })
	}
}

func removeSequences(payload []byte) []byte {
	var records ring.Records
	if err := records.UnmarshalBinary(payload); err != nil {
		panic(fmt.Sprintf("simulator: cannot decode a log entry as records: %v", err))
	}
	clearSequences(records)
	return records.Encode()
}

func clearSequences(records ring.Records) {
	for index := range records {
		records[index].Incarnation, records[index].Sequence = 0, 0
	}
}

// MigrateFrom stops every daemon of an idle cluster at version 4, and applies DowngradeImage to every disk.
// It then starts the daemons that were running, which migrate those logs.
func (c *Cluster) MigrateFrom(version replica.Version) {
	running := c.FilterHosts((*Host).IsRunning)
	for _, host := range running {
		host.CrashKeeping(host.Disk.CountUnsynced())
	}
	for _, host := range c.Hosts {
		host.Disk.RestoreImage(DowngradeImage(host.Disk.CopyImage(), version))
	}
	if version < replica.Version3 {
		for _, records := range c.history.records {
			clearSequences(records)
		}
	}
	for _, host := range running {
		host.Start()
	}
}
