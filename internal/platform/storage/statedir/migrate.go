package statedir

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"ringlet/internal/core/provenance"
)

// This file reads the side files that commit 4c224661 and earlier releases keep in place of the runtime manifest
// and the location record. Such a release can run again after a rollback, so a side file stays while it is true.

const (
	// legacyLocationName is rewritten by every start of commit 4c224661, and removed once the manifest is written.
	// So if it exists, the side files are newer than the manifest.
	legacyLocationName   = "location"
	legacyRestoredName   = "restored-from-mirror"
	legacyProgressPrefix = "verified-"
	legacyAdoptionName   = "adopted-copy"
	legacyMountPrefix    = ".ringlet-mount-"
	// unreachableSequence exceeds the sequence of every copy.
	unreachableSequence = 1 << 48
)

func (d *Directories) readLegacyManifest() (legacy manifest, hasLocation bool) {
	usage := &legacy.Usage
	content, err := d.FileSystem.ReadFile(filepath.Join(d.MirrorDirectory, legacyLocationName))
	hasLocation = err == nil
	_, err = fmt.Sscanf(string(content), "%q %q %q %q %d %d %d %d %d %t\n",
		&legacy.BootID, &usage.Path, &usage.ResolvedPath, &usage.MountPoint, &usage.Device, &usage.Inode, &usage.Birth,
		&usage.FirstSequence, &legacy.MirrorSalt, &usage.IsTmpfs)
	if err != nil {
		legacy = manifest{BootID: d.Machine.BootID}
	}
	// A daemon of cluster version 1 leaves the file empty.
	if progress, err := d.FileSystem.ReadFile(d.getLegacyProgressPath()); err == nil && len(progress) == 0 {
		legacy.Verification.Progress = []byte("{}")
	} else if err == nil && json.Valid(progress) {
		legacy.Verification.Progress = progress
	}
	_, err = d.FileSystem.ReadFileID(filepath.Join(d.RuntimeDirectory, legacyRestoredName))
	legacy.Verification.IsRestored = err == nil
	return legacy, hasLocation
}

func (d *Directories) getLegacyProgressPath() string {
	return filepath.Join(d.RuntimeDirectory, legacyProgressPrefix+d.Machine.BootID)
}

// removeLegacyManifest keeps the progress, so that a rollback in the boot of the upgrade needs no verification.
// It keeps the mark of a restore with it, which limits that progress.
func (d *Directories) removeLegacyManifest() error {
	return d.RemoveIfPresent(filepath.Join(d.MirrorDirectory, legacyLocationName))
}

func (d *Directories) removeLegacyProgress() error {
	return d.RemoveIfPresent(d.getLegacyProgressPath())
}

// importLegacyRecord uses a side file until the host has a location record. Afterwards a side file proves nothing,
// because it stays behind when the state moves to another path.
func (d *Directories) importLegacyRecord() error {
	if d.record.saved != (provenance.Record{}) {
		return nil
	}
	current, err := d.readLocation()
	if err != nil {
		return err
	}
	if records := d.readLegacyRecords(current); len(records) > 0 {
		d.record.value, d.record.sourcePath = records[0].Record, records[0].path
	}
	return nil
}

// removeLegacyRecords durably removes the side files that name another copy than record.
func (d *Directories) removeLegacyRecords(record provenance.Record) error {
	current, err := d.readLocation()
	if err != nil {
		return err
	}
	for _, legacy := range d.readLegacyRecords(current) {
		if !isSameCopy(legacy.Record, record) {
			err = errors.Join(err, d.removeDurably(legacy.path))
		}
	}
	return err
}

func isSameCopy(first, second provenance.Record) bool {
	return first.StateID == second.StateID && first.MarkerBirth == second.MarkerBirth &&
		first.ResolvedPath == second.ResolvedPath && first.MountPoint == second.MountPoint
}

// legacyRecord is the meaning of the side file at path.
type legacyRecord struct {
	provenance.Record
	path string
}

// readLegacyRecords returns the side files about current, the innermost first. An unreadable file shows nothing.
func (d *Directories) readLegacyRecords(current provenance.Location) (records []legacyRecord) {
	path := filepath.Join(d.DataDirectory, legacyAdoptionName)
	content, _ := d.FileSystem.ReadFile(path)
	record, isValid := parseLegacyAdoption(string(content))
	markers, _ := d.ListMarkers(d.DataDirectory)
	// The file outlasts a reset.
	if _, hasState := findNewestMarker(markers, record.StateID); isValid && hasState {
		records = append(records, legacyRecord{record, path})
	}
	for mountPoint := current.ResolvedPath; len(mountPoint) > 1; mountPoint = filepath.Dir(mountPoint) {
		// A further daemon on one disk has a suffix.
		for _, suffix := range []string{fmt.Sprintf("@%.8x", sha256.Sum256([]byte(current.ResolvedPath))), ""} {
			path := filepath.Join(filepath.Dir(mountPoint), legacyMountPrefix+filepath.Base(mountPoint)+suffix)
			content, _ := d.FileSystem.ReadFile(path)
			if record, isValid := parseLegacyMount(string(content), mountPoint, current); isValid {
				records = append(records, legacyRecord{record, path})
			}
		}
	}
	return records
}

// parseLegacyAdoption decodes the file that marks a copy whose successor was adopted at another path.
func parseLegacyAdoption(content string) (_ provenance.Record, isValid bool) {
	var record provenance.Record
	var markedSequence, adoptedSequence uint64
	_, err := fmt.Sscanf(content, "%d %d %q %d\n", &record.StateID, &markedSequence, &record.ResolvedPath,
		&adoptedSequence)
	return record.MarkAdopted(max(markedSequence, adoptedSequence)), err == nil
}

// parseLegacyMount decodes the mount record of mountPoint. It is invalid if it concerns another data directory.
func parseLegacyMount(content, mountPoint string, current provenance.Location) (_ provenance.Record, isValid bool) {
	resolvedPath, fields, _ := strings.Cut(content, "\n")
	record := provenance.Record{ResolvedPath: resolvedPath, MountPoint: mountPoint}
	var adoptedSequence uint64
	// The file may end before any of the fields.
	_, _ = fmt.Sscan(fields, &record.StateID, &record.MarkerBirth, &record.StartSequence, &record.IsPending,
		&adoptedSequence)
	record.MinSequence = record.StartSequence + 1
	// A mount record accepts any other state on a mounted disk, and no state under the mount point.
	record.DirectoryBirth = current.Birth
	if len(current.MountPoint) < len(mountPoint) {
		adoptedSequence = unreachableSequence
	}
	if adoptedSequence > 0 {
		record = record.MarkAdopted(adoptedSequence)
	}
	return record, resolvedPath == current.ResolvedPath
}
