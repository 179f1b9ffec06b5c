package statedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/provenance"
)

const (
	// recordNameFormat takes a hash of the machine ID and the runtime directory. Those identify a daemon
	// among several that share the location directory, and stay the same when its data directory moves.
	recordNameFormat = "ringlet-location-%016x.json"
	recordVersion    = 1
)

// encodedRecord is the content of the location record's file.
type encodedRecord struct {
	Version int `json:"version"`
	provenance.Record
}

type recordFile struct {
	// path is empty without a location directory. sourcePath is the file from which value was read.
	path, sourcePath string
	// value is the record in effect, and saved the content of the file at path.
	value, saved provenance.Record
	readError    error
	// writeError is nil until a write has failed.
	writeError atomic.Pointer[error]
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
	if !current.IsTmpfs && d.record.path != "" && d.FileSystem.IsTmpfs(d.LocationDirectory) {
		d.reportRecordError(fmt.Errorf("%s is on a tmpfs", d.LocationDirectory))
	}
	record := d.record.value.NameCopy(current, marker.StateID, marker.FileID.Birth, sequence)
	if isAdopted {
		record = record.MarkAdopted(sequence)
	}
	// Only the daemon creates the record, because a command may have been given other settings.
	if !isAdopted || d.record.saved != (provenance.Record{}) {
		d.saveRecord(record)
	}
	if err = d.removeLegacyRecords(record); err != nil && !isAdopted {
		d.Logger.Warn("cannot remove an outdated mount record; delete it", "error", err)
		return nil
	}
	return err
}

// IsRecordPending reports whether OutdateOtherCopies must precede the next local entry.
func (d *Directories) IsRecordPending() bool { return d.record.value.IsPending }

// OutdateOtherCopies records that the copy in use has a local entry after sequence.
func (d *Directories) OutdateOtherCopies(sequence uint64) {
	if d.IsRecordPending() {
		d.saveRecord(d.record.value.OutdateOtherCopies(sequence))
	}
}

// saveRecord does not fail, because a host without a writable root filesystem must still allocate.
func (d *Directories) saveRecord(record provenance.Record) {
	d.record.value, d.record.readError = record, nil
	if d.record.path == "" || record == d.record.saved {
		return
	}
	content, err := json.Marshal(encodedRecord{recordVersion, record})
	if err = errors.Join(err, d.FileSystem.CreateDirectory(d.LocationDirectory)); err == nil {
		err = d.WriteFile(d.record.path, append(content, '\n'))
	}
	if err == nil {
		d.record.saved = record
	} else if record.StateID != d.record.saved.StateID {
		// The record of another state would refuse this one after a reboot. A full disk permits the removal.
		err = errors.Join(err, d.removeDurably(d.record.path))
	}
	if err != nil {
		d.reportRecordError(err)
	}
}

func (d *Directories) reportRecordError(cause error) {
	err := fmt.Errorf("cannot keep the location record, so a boot may not wait for the data directory's disk; "+
		"set location-dir to a writable directory on the root filesystem, and restart the daemon: %w", cause)
	d.Logger.Warn(err.Error())
	d.record.writeError.Store(&err)
}

// GetRecordError returns the reason why the location record may not be current, or nil. It is safe for concurrent use.
func (d *Directories) GetRecordError() error {
	if err := d.record.writeError.Load(); err != nil {
		return *err
	}
	return nil
}

// ForgetLocation lets the next start accept any data directory.
func (d *Directories) ForgetLocation() error {
	err := errors.Join(d.RemoveIfPresent(d.getManifestPath()), d.removeLegacyManifest(),
		d.removeLegacyRecords(provenance.Record{}))
	if d.record.saved == (provenance.Record{}) && d.record.readError == nil {
		return err
	}
	return errors.Join(err, d.removeDurably(d.record.path))
}

func (d *Directories) removeDurably(path string) error {
	if err := d.FileSystem.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.FileSystem.SyncDirectory(filepath.Dir(path))
}
