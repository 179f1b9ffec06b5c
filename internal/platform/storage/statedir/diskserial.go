package statedir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"ringlet/internal/platform/storage/filesystem"
)

// diskSerialFileName holds the MachineIdentity.DiskSerial under which the state
// was written. It is a separate file because the header of format 1 is full.
const diskSerialFileName = "disk-serial"

// readCurrentSerial caches nothing, because the disk can be replaced under a running daemon.
func (d *Directories) readCurrentSerial() string {
	return cmp.Or(d.Machine.DiskSerial, d.FileSystem.ReadDiskSerial(d.DataDirectory))
}

func (d *Directories) readRecordedSerial(directory string) (string, error) {
	content, err := d.FileSystem.ReadFile(filepath.Join(directory, diskSerialFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

// describeDiskChange returns the reason for CauseMoved if the state in directory was written on other disks.
// One disk in common suffices, as in a degraded array. Serials count only if both come from one attribute.
func (d *Directories) describeDiskChange(directory string) (string, error) {
	serial := d.readCurrentSerial()
	if serial == "" {
		return "", nil
	}
	recorded, err := d.readRecordedSerial(directory)
	recordedLines, isComparable := strings.Split(recorded, "\n"), false
	for line := range strings.SplitSeq(serial, "\n") {
		if slices.Contains(recordedLines, line) {
			return "", err
		}
		attribute, _, _ := strings.Cut(line, "=")
		isComparable = isComparable || strings.Contains("\n"+recorded, "\n"+attribute+"=")
	}
	if !isComparable {
		return "", err
	}
	return fmt.Sprintf("the state was written on the disk with %s, but this disk has %s",
		strings.Join(recordedLines, ", "), strings.ReplaceAll(serial, "\n", ", ")), nil
}

// HasLocationChanged reports whether the data directory is another one, or on other disks, than when the state
// was last saved. The previous one may then hold a block-level copy, which has the same marker.
func (d *Directories) HasLocationChanged() bool {
	// An error fails the write that follows.
	current, err := d.readLocation()
	if usage := d.GetUsage(); err == nil && usage.Path != "" && !current.IsSameDirectory(usage.Location) {
		return true
	}
	recorded, _ := d.readRecordedSerial(d.DataDirectory)
	serial := d.readCurrentSerial()
	return recorded != "" && serial != "" && serial != recorded
}

// HaveMemberDisksChanged reports whether a disk has been added or removed under the mounted filesystem
// since RecordDiskSerial, as by pvmove. It is safe for concurrent use.
func (d *Directories) HaveMemberDisksChanged() bool {
	recorded := d.diskSerial.Load()
	if recorded == nil || !strings.HasPrefix(*recorded, filesystem.MemberPrefix) {
		return false
	}
	serial := d.readCurrentSerial()
	return serial != "" && serial != *recorded
}

// RecordDiskSerial must follow the decision that the state belongs to this disk.
func (d *Directories) RecordDiskSerial() error {
	serial := d.readCurrentSerial()
	recorded, err := d.readRecordedSerial(d.DataDirectory)
	if err == nil && serial != "" && recorded != serial {
		err = d.WriteFile(filepath.Join(d.DataDirectory, diskSerialFileName), []byte(serial))
	}
	if err == nil {
		d.diskSerial.Store(&serial)
	}
	return err
}
