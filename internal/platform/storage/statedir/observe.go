package statedir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

// Findings are the input of provenance.Decide, and the contents that they describe.
type Findings struct {
	provenance.Observations
	DataFiles, RecordedFiles Inspection
	// MirrorContents is zero if Mirror.Origin is provenance.NoMirror.
	MirrorContents logformat.Contents
}

// Observe reads the data directory and the mirror, and changes neither.
func (d *Directories) Observe() (Findings, error) {
	found, err := d.observeData()
	if err != nil {
		return found, err
	}
	if path := found.Record.ResolvedPath; path != "" && path != found.Location.ResolvedPath {
		found.RecordedFiles, _ = d.InspectState(path) // An unreadable state shows nothing.
		found.Recorded = found.RecordedFiles.Copy
		mountPoint, _ := d.FileSystem.FindMountPoint(path) // After an error, this is the path that has failed.
		found.RecordedLocation = provenance.Location{ResolvedPath: path, MountPoint: mountPoint}
	}
	mirror, origin, err := d.readMirror(found.Location)
	// A reset that ran with another runtime directory has left this mirror.
	wasReset := found.Data.Cause == provenance.CauseMissing && d.wasReset(mirror.Header.StateID)
	if origin != provenance.NoMirror && !wasReset {
		found.setMirror(mirror, origin)
	}
	return found, err
}

// ObserveRunning is Observe for a daemon that runs the state in running.
func (d *Directories) ObserveRunning(running logformat.Contents) (Findings, error) {
	found, err := d.observeData()
	found.setMirror(running, provenance.RunningStore)
	return found, err
}

// observeData returns all findings but the mirror. After an error, only DataFiles and Data are incomplete.
func (d *Directories) observeData() (found Findings, err error) {
	found.Usage, found.DiskHash = d.GetUsage(), hashIdentifier(d.readCurrentSerial())
	found.Record, found.RecordPath, found.RecordError = d.record.value, d.record.sourcePath, d.record.readError
	if found.Location, err = d.readLocation(); err == nil {
		found.DataFiles, err = d.InspectState(d.DataDirectory)
	}
	found.Data = found.DataFiles.Copy
	return found, err
}

func (f *Findings) setMirror(mirror logformat.Contents, origin provenance.MirrorOrigin) {
	f.MirrorContents = mirror
	f.Mirror = provenance.Mirror{
		Origin: origin, StateID: mirror.Header.StateID, Sequence: mirror.State.Sequence,
		EqualsData: bytes.Equal(mirror.State.Entries, f.DataFiles.Contents.State.Entries),
	}
	// A state file can be one unacknowledged frame ahead of a current mirror, so the marker is the better evidence.
	if newest, isFound := findNewestMarker(f.DataFiles.markers, mirror.Header.StateID); isFound {
		f.Mirror.MarkerSequence = newest.Sequence
	} else if f.Data.StateID == mirror.Header.StateID {
		f.Mirror.MarkerSequence = f.Data.Sequence
	}
}

// ComputeMirrorSeed returns the seed of a mirror's checksum. It makes the mirror invalid after a reboot,
// for another data directory than the one at resolvedPath, and as a copy. It is safe for concurrent use.
func (d *Directories) ComputeMirrorSeed(resolvedPath string, mirrorID filesystem.FileID) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%q %q %d %d", d.Machine.BootID, resolvedPath, mirrorID.Inode, mirrorID.Birth))
}

func (d *Directories) readMirror(current provenance.Location) (logformat.Contents, provenance.MirrorOrigin, error) {
	var data []byte
	fileID, err := d.FileSystem.ReadFileID(d.MirrorPath)
	if err == nil {
		data, err = d.readStateFile(d.MirrorPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return logformat.Contents{}, provenance.NoMirror, nil
	}
	usage, origin := d.GetUsage(), provenance.OwnDirectory
	var contents logformat.Contents
	if err == nil {
		contents, err = logformat.ParseMirror(data, d.ComputeMirrorSeed(current.ResolvedPath, fileID))
	}
	if errors.Is(err, logformat.ErrCorrupt) {
		// The configured path may be a symbolic link that has changed.
		contents, err = logformat.ParseMirror(data, d.ComputeMirrorSeed(usage.ResolvedPath, fileID))
		if usage.Path != current.Path {
			origin = provenance.OtherDirectory
		}
	}
	if err == nil {
		return contents, origin, nil
	}
	if !errors.Is(err, logformat.ErrCorrupt) {
		return contents, provenance.NoMirror, fmt.Errorf("read %s: %w", d.MirrorPath, err)
	}
	d.Logger.Info("ignoring the mirror", "path", d.MirrorPath, "reason", err)
	contents, err = logformat.ParsePrefix(data[min(len(data), logformat.MirrorPreambleSize):])
	if err != nil || d.manifest.isFromEarlierBoot {
		return logformat.Contents{}, provenance.NoMirror, nil
	}
	return contents, provenance.UnknownOrigin, nil
}

func (d *Directories) readLocation() (current provenance.Location, err error) {
	var fileID filesystem.FileID
	current.Path = d.DataDirectory
	if current.ResolvedPath, err = d.FileSystem.ResolvePath(current.Path); err == nil {
		fileID, err = d.FileSystem.ReadFileID(current.ResolvedPath)
	}
	if usage := d.GetUsage(); errors.Is(err, fs.ErrNotExist) && usage.Path == current.Path {
		current.ResolvedPath = usage.ResolvedPath
	} else if err != nil {
		return current, err
	}
	current.Device, current.Inode, current.Birth = fileID.Device, fileID.Inode, fileID.Birth
	current.IsTmpfs = d.FileSystem.IsTmpfs(current.ResolvedPath)
	current.MountPoint, err = d.FileSystem.FindMountPoint(current.ResolvedPath)
	return current, err
}

// readMountedLocation is readLocation for a directory in which the caller is about to save the state.
func (d *Directories) readMountedLocation() (provenance.Location, error) {
	current, err := d.readLocation()
	if err != nil {
		return current, err
	}
	return current, provenance.CheckMounted(d.GetUsage(), current)
}
