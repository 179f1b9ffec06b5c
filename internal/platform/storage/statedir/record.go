package statedir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

const (
	// recordNameFormat takes a hash of the machine ID and the runtime directory. Those identify a daemon
	// among several that share the location directory, and stay the same when its data directory moves.
	recordNameFormat = "ringlet-location-%016x.json"
	recordVersion    = 1
)

// ErrUnrecorded reports a failed write of the location record.
var ErrUnrecorded = errors.New("cannot write the location record, without which a boot could run an earlier copy " +
	"of the state; location-dir must be a writable directory on the root filesystem")

// encodedRecord is the content of the location record's file.
type encodedRecord struct {
	Version int `json:"version"`
	provenance.Record
	// IsAutomatic means that IsAdopted is set only for commit 6a547762, which then refuses a return to the
	// previous copy. That release would serve from it without a confirmation.
	IsAutomatic bool `json:"auto,omitempty"`
}

func encodeRecord(record provenance.Record) ([]byte, error) {
	encoded := encodedRecord{Version: recordVersion, Record: record, IsAutomatic: record.IsPending && !record.IsAdopted}
	encoded.IsAdopted = record.IsAdopted || encoded.IsAutomatic
	return json.Marshal(encoded)
}

type recordFile struct {
	// path is empty without a location directory. sourcePath is the file from which value was read.
	path, sourcePath string
	// value is the record in effect, and saved the content of the file at path.
	value, saved provenance.Record
	readError    error
	// needsWrite means that the disk may hold another record than saved, because a write or a sync has failed.
	needsWrite bool
}

func (d *Directories) loadRecord() error {
	if d.LocationDirectory != "" {
		runtimePath, err := d.FileSystem.ResolvePath(d.RuntimeDirectory)
		if err != nil {
			return err
		}
		name := fmt.Sprintf(recordNameFormat, xxh3.HashString(d.Machine.MachineID+"\n"+runtimePath))
		d.record.path = filepath.Join(d.LocationDirectory, name)
		d.record.saved, d.record.readError = d.readRecord(d.record.path)
		d.record.needsWrite = !d.tryRecordSync() // The previous process may have died before its sync.
	}
	d.record.value, d.record.sourcePath = d.record.saved, d.record.path
	return d.importLegacyRecord()
}

// readRecord returns a zero record if this user can have written none at path.
func (d *Directories) readRecord(path string) (provenance.Record, error) {
	content, err := d.FileSystem.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) {
		return provenance.Record{}, nil
	}
	var record provenance.Record
	if err == nil {
		record, err = parseRecord(content)
	}
	if err != nil {
		return record, fmt.Errorf("read the location record %s: %w; if the data directory holds the state "+
			"that the host last used, delete that file", path, err)
	}
	return record, nil
}

func parseRecord(content []byte) (provenance.Record, error) {
	var decoded encodedRecord
	if err := json.Unmarshal(content, &decoded); err != nil {
		return provenance.Record{}, err
	}
	if decoded.Version != recordVersion {
		return provenance.Record{}, fmt.Errorf("it has version %d, expected %d", decoded.Version, recordVersion)
	}
	decoded.IsAdopted = decoded.IsAdopted && !decoded.IsAutomatic
	return decoded.Record, nil
}

// RecordCopy names the copy beside marker in the location record. It must precede the installation
// of that copy's state file, which ends at sequence, so that no usable copy is unknown to the record.
func (d *Directories) RecordCopy(marker Marker, sequence uint64, isAdopted bool) error {
	current, err := d.readMountedLocation()
	if err != nil {
		return err
	}
	// A state on a tmpfs ends with the boot, as in the Kubernetes agent's dry run. It must not replace a durable one.
	if current.IsTmpfs && !d.FileSystem.IsTmpfs(d.LocationDirectory) {
		d.record.value = provenance.Record{}
		return nil
	}
	diskHash := hashIdentifier(d.readCurrentSerial())
	record := d.record.value.NameCopy(current, diskHash, marker.StateID, marker.FileID.Birth, sequence)
	if isAdopted {
		record = record.MarkAdopted(sequence)
	}
	// Only the daemon creates the record, because a command may have been given other settings.
	if !isAdopted || d.record.saved != (provenance.Record{}) {
		if err := d.saveRecord(record); err != nil {
			return err
		}
	}
	if err = d.removeLegacyRecords(record); err != nil && !isAdopted {
		d.Logger.Warn("cannot remove an outdated mount record; delete it", "error", err)
		return nil
	}
	return err
}

// IsRecordedCopy reports whether the location record names the copy beside marker.
func (d *Directories) IsRecordedCopy(marker Marker) bool {
	return d.record.value.StateID == marker.StateID && d.record.value.MarkerBirth == marker.FileID.Birth
}

// IsRecordPending reports whether OutdateOtherCopies must precede the next local entry.
func (d *Directories) IsRecordPending() bool { return d.record.value.IsPending }

// OutdateOtherCopies records that the copy in use has a local entry after sequence.
func (d *Directories) OutdateOtherCopies(sequence uint64) error {
	if !d.IsRecordPending() {
		return nil
	}
	return d.saveRecord(d.record.value.OutdateOtherCopies(sequence))
}

// RecheckRecord ends the need for another write of the record, if a failed one has left the durable file unchanged.
func (d *Directories) RecheckRecord() {
	if !d.record.needsWrite {
		return
	}
	if record, err := d.readRecord(d.record.path); err == nil && record == d.record.saved {
		d.record.needsWrite = !d.tryRecordSync()
	}
}

// tryRecordSync reports whether the record's file is durable, or on a read-only filesystem, where no write could help.
func (d *Directories) tryRecordSync() bool {
	err := d.syncRecord()
	return err == nil || errors.Is(err, syscall.EROFS)
}

// saveRecord puts record into effect once it is durable.
func (d *Directories) saveRecord(record provenance.Record) error {
	if d.record.path != "" && (record != d.record.saved || d.record.needsWrite) {
		err := d.writeRecord(record)
		if d.record.needsWrite = err != nil; err != nil {
			return fmt.Errorf("%w: %w", ErrUnrecorded, err)
		}
		d.record.saved = record
	}
	d.record.value, d.record.readError = record, nil
	return nil
}

// writeRecord pads the file to one sector. A full disk then still permits an overwrite, which a power loss cannot tear.
func (d *Directories) writeRecord(record provenance.Record) error {
	encoded, err := encodeRecord(record)
	if err = errors.Join(err, d.FileSystem.CreateDirectory(d.LocationDirectory)); err != nil {
		return err
	}
	content := append(encoded, bytes.Repeat([]byte(" "), max(0, logformat.SectorSize-1-len(encoded)))...)
	content = append(content, '\n')
	err = d.WriteFile(d.record.path, content)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		if d.overwriteRecord(content) == nil {
			return nil
		}
	}
	return err
}

// overwriteRecord durably replaces the content of the record's file, if both it and content are one sector long.
func (d *Directories) overwriteRecord(content []byte) error {
	file, err := d.FileSystem.OpenFile(d.record.path)
	if err != nil {
		return err
	}
	defer filesystem.Close(file)
	if size, err := file.Size(); err != nil || size != logformat.SectorSize || len(content) != logformat.SectorSize {
		return errors.Join(errors.ErrUnsupported, err)
	}
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	return d.syncRecord()
}

// syncRecord makes the content and the name of the record's file durable.
func (d *Directories) syncRecord() error {
	file, err := d.FileSystem.OpenReadOnly(d.record.path)
	if err != nil {
		return err
	}
	defer filesystem.Close(file)
	return errors.Join(file.SyncData(), d.FileSystem.SyncDirectory(d.LocationDirectory))
}

// ForgetState lets the next start create a state in any data directory. The record stays, without a state,
// so that a copy in another directory still needs an adoption.
func (d *Directories) ForgetState() error {
	err := errors.Join(d.RemoveIfPresent(d.getManifestPath()), d.removeLegacyManifest(),
		d.removeLegacyRecords(provenance.Record{}))
	if d.record.saved == (provenance.Record{}) && d.record.readError == nil {
		return err
	}
	current, locationErr := d.readLocation()
	if err = errors.Join(err, locationErr); locationErr != nil {
		return err
	}
	return errors.Join(err, d.saveRecord(provenance.Record{
		ResolvedPath: current.ResolvedPath, DirectoryBirth: current.Birth, DiskHash: hashIdentifier(d.readCurrentSerial()),
	}))
}

func (d *Directories) removeDurably(path string) error {
	if err := d.FileSystem.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.FileSystem.SyncDirectory(filepath.Dir(path))
}
