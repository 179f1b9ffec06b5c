package simulator

import (
	"errors"

	"ringlet/internal/core/provenance"
	"ringlet/internal/testing/simulator/disk"
)

// A simulated host has one state, of which each of its disks holds a copy. A data directory is the mount point of its disk.
const (
	simulatedStateID = 1
	defaultDataPath  = "/data"
)

// ErrNewIdentity reports that the daemon would join as a new host. The simulator leaves it stopped instead.
var ErrNewIdentity = errors.New("the daemon would take a new identity")

// stateFiles is what package statedir would find beside the entries on Host.Disk.
type stateFiles struct {
	dataDirectory
	// lastNumber is the highest number that a disk or a marker of the host has had.
	lastNumber uint64
	// sequenceLag is the difference between the last sequence of Host.Disk and that of the mounted disk.
	sequenceLag uint64
	// hasMirror is true from the first start of a boot.
	hasMirror   bool
	isUnmounted bool
	record      provenance.Record
}

// dataDirectory describes one copy of the state. The zero value is the first copy of a host.
type dataDirectory struct {
	// pathSuffix follows defaultDataPath.
	pathSuffix string
	diskNumber uint64
	// sourceMarkerBirth is the markerBirth of the directory in which the state file was written.
	markerBirth, sourceMarkerBirth uint64
	// isMoved means that the state file was written at another path or on another disk.
	isMoved bool
}

// DetachedDisk is a data disk with the path at which the host mounts it.
type DetachedDisk struct {
	dataDirectory
	image    disk.Image
	sequence uint64
}

func (f *stateFiles) drawNumber() uint64 {
	f.lastNumber++
	return f.lastNumber
}

func (f *stateFiles) getLocation() provenance.Location {
	path := defaultDataPath + f.pathSuffix
	if f.isUnmounted {
		return provenance.Location{Path: path, ResolvedPath: path, MountPoint: "/"}
	}
	return provenance.Location{Path: path, ResolvedPath: path, MountPoint: path}
}

// getSequence counts from 1, because the real log has the node's entry before the first start ends.
func (h *Host) getSequence() uint64 { return h.Disk.LastSequence() + 1 - h.files.sequenceLag }

// observeState is statedir.Directories.Observe for a host that mounts only the disk of its data directory.
func (h *Host) observeState() provenance.Observations {
	files, sequence := &h.files, h.getSequence()
	o := provenance.Observations{Location: files.getLocation(), Record: files.record, Data: provenance.Copy{
		StateID: simulatedStateID, Sequence: sequence, AcknowledgedSequence: sequence,
		MarkerBirth: files.markerBirth, SourceMarkerBirth: files.sourceMarkerBirth,
	}}
	if files.isUnmounted {
		o.Data = provenance.Copy{Cause: provenance.CauseMissing}
	} else if files.isMoved {
		o.Data.Cause = provenance.CauseMoved
	}
	if path := files.record.ResolvedPath; path != o.Location.ResolvedPath {
		o.RecordedLocation = provenance.Location{ResolvedPath: path, MountPoint: "/"}
	}
	if files.hasMirror {
		o.Mirror = provenance.Mirror{
			Origin: provenance.OwnDirectory, StateID: simulatedStateID, Sequence: sequence, MarkerSequence: sequence,
		}
	}
	return o
}

// CheckStart returns the reason why Start would leave the daemon stopped, or nil.
func (h *Host) CheckStart() error {
	decision := provenance.Decide(h.observeState())
	if decision.Action == provenance.Create {
		return ErrNewIdentity
	}
	return decision.Err
}

// openState carries out provenance.Decide before a start, and returns the error of CheckStart.
func (h *Host) openState() error {
	if err := h.CheckStart(); err != nil {
		return err
	}
	decision := provenance.Decide(h.observeState())
	if decision.DiscardsVerification() {
		h.boot.progress = nil
	}
	if decision.NeedsConfirmation {
		h.AgeDisk()
	}
	h.files.hasMirror, h.files.sequenceLag = true, 0
	h.nameCopy()
	h.outdateOtherCopies()
	return nil
}

func (h *Host) nameCopy() {
	files := &h.files
	files.record = files.record.NameCopy(files.getLocation(), 0, simulatedStateID, files.markerBirth, h.getSequence())
}

// outdateOtherCopies precedes every entry, because the simulated disk does not tell local entries from others.
func (h *Host) outdateOtherCopies() {
	if h.files.record.IsPending {
		h.files.record = h.files.record.OutdateOtherCopies(h.getSequence() - uint64(h.Disk.CountUnsynced()))
	}
}

// installState writes the state file beside a new marker, as for every copy that comes into use.
func (h *Host) installState() {
	files := &h.files
	files.markerBirth = files.drawNumber()
	files.sourceMarkerBirth, files.isMoved = files.markerBirth, false
	h.nameCopy()
}

func (h *Host) detachDisk() DetachedDisk {
	return DetachedDisk{h.files.dataDirectory, h.Disk.CopyImage(), h.getSequence() - uint64(h.Disk.CountUnsynced())}
}

// ReplaceDisk moves the state of a running host to a new data disk, and returns the previous one.
func (h *Host) ReplaceDisk() DetachedDisk {
	h.Tracef("disk replaced")
	previous := h.detachDisk()
	h.files.diskNumber = h.files.drawNumber()
	h.installState()
	h.outdateOtherCopies()
	return previous
}

// CopyDisk returns a new disk with a copy of the data directory, for the path /data followed by pathSuffix.
// A block-level copy keeps the marker's birth time.
func (h *Host) CopyDisk(pathSuffix string, isBlockLevel bool) DetachedDisk {
	copied := h.detachDisk()
	copied.pathSuffix, copied.diskNumber, copied.isMoved = pathSuffix, h.files.drawNumber(), true
	if !isBlockLevel {
		copied.markerBirth = h.files.drawNumber()
	}
	return copied
}

// SwapDisk powers the machine off, makes mounted its data disk, and returns the disk that it had.
// The root filesystem, and so the location record, stays the same. The containers keep their addresses.
func (h *Host) SwapDisk(mounted DetachedDisk) DetachedDisk {
	h.CutPower()
	h.Tracef("disk %d mounted at %s%s", mounted.diskNumber, defaultDataPath, mounted.pathSuffix)
	previous := h.detachDisk()
	h.Disk.RestoreImage(mounted.image)
	h.files.dataDirectory, h.files.isUnmounted = mounted.dataDirectory, false
	h.files.sequenceLag = h.Disk.LastSequence() + 1 - mounted.sequence
	return previous
}

// RebootWithDisk is SwapDisk and Start.
func (h *Host) RebootWithDisk(mounted DetachedDisk) DetachedDisk {
	previous := h.SwapDisk(mounted)
	h.Start()
	return previous
}

// UnmountDisk powers the machine off. Its data disk is missing until SwapDisk.
func (h *Host) UnmountDisk() {
	h.CutPower()
	h.Tracef("disk unmounted")
	h.files.isUnmounted = true
}

// AdoptState carries out `ringlet adopt-state` after SwapDisk.
func (h *Host) AdoptState() error {
	o := h.observeState()
	if o.Data.IsUsable() && provenance.Decide(o).Err == nil {
		return nil
	}
	if err := provenance.CheckAdoption(o, o.Data); err != nil {
		return err
	}
	h.Tracef("state adopted")
	h.files.sequenceLag = 0
	h.AgeDisk()
	h.installState()
	h.files.record = h.files.record.MarkAdopted(h.getSequence())
	return nil
}
