package simulator

import (
	"ringlet/internal/core/provenance"
	"ringlet/internal/testing/simulator/disk"
)

// A simulated host has one state, whose data directory is the mount point of its disk.
const simulatedStateID = 1

var simulatedLocation = provenance.Location{Path: "/data", ResolvedPath: "/data", MountPoint: "/data"}

// stateFiles is what package statedir would find beside the entries on Host.Disk.
type stateFiles struct {
	// diskIndex identifies the mounted disk among the diskCount+1 that the host has had.
	diskIndex, diskCount uint64
	// sequenceLag is the difference between the last sequence of Host.Disk and that of the mounted disk.
	sequenceLag uint64
	// hasMirror is true from the first start of a boot.
	hasMirror bool
	record    provenance.Record
}

// DetachedDisk is a data disk that a host has used.
type DetachedDisk struct {
	image           disk.Image
	index, sequence uint64
}

// getSequence counts from 1, because the real log has the node's entry before the first start ends.
func (h *Host) getSequence() uint64 { return h.Disk.LastSequence() + 1 - h.files.sequenceLag }

// openState carries out provenance.Decide before a start, and returns the reason if that refuses the state.
func (h *Host) openState() error {
	files, sequence := &h.files, h.getSequence()
	observations := provenance.Observations{Location: simulatedLocation, Record: files.record, Data: provenance.Copy{
		StateID: simulatedStateID, Sequence: sequence, AcknowledgedSequence: sequence,
		MarkerBirth: files.diskIndex, SourceMarkerBirth: files.diskIndex,
	}}
	if files.hasMirror {
		observations.Mirror = provenance.Mirror{
			Origin: provenance.OwnDirectory, StateID: simulatedStateID, Sequence: sequence, MarkerSequence: sequence,
		}
	}
	decision := provenance.Decide(observations)
	if decision.Action == provenance.Refuse {
		return decision.Err
	}
	if decision.DiscardsVerification() {
		h.boot.progress = nil
	}
	files.hasMirror, files.sequenceLag = true, 0
	h.recordDisk()
	return nil
}

// recordDisk outdates the other disks at once, because the simulated disk does not tell local entries from others.
func (h *Host) recordDisk() {
	sequence := h.getSequence()
	h.files.record = h.files.record.NameCopy(simulatedLocation, simulatedStateID, h.files.diskIndex, sequence)
	if h.files.record.IsPending {
		h.files.record = h.files.record.OutdateOtherCopies(sequence)
	}
}

func (h *Host) detachDisk() DetachedDisk {
	return DetachedDisk{h.Disk.CopyImage(), h.files.diskIndex, h.getSequence()}
}

// ReplaceDisk moves the state of a running host to a new data disk, and returns the previous one.
func (h *Host) ReplaceDisk() DetachedDisk {
	h.Tracef("disk replaced")
	previous := h.detachDisk()
	h.files.diskCount++
	h.files.diskIndex = h.files.diskCount
	h.recordDisk()
	return previous
}

// RebootWithDisk boots the machine with mounted as its data disk, and returns the disk that it had.
// The root filesystem, and so the location record, stays the same. The containers keep their addresses.
func (h *Host) RebootWithDisk(mounted DetachedDisk) DetachedDisk {
	h.CutPower()
	h.Tracef("disk %d mounted", mounted.index)
	previous := h.detachDisk()
	h.Disk.RestoreImage(mounted.image)
	h.files.diskIndex, h.files.sequenceLag = mounted.index, h.Disk.LastSequence()+1-mounted.sequence
	h.Start()
	return previous
}
