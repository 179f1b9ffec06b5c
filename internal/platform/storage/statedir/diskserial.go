package statedir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"ringlet/internal/platform/storage/filesystem"
)

const (
	// diskSerialFileName holds the MachineIdentity.DiskSerial under which the state
	// was written. It is a separate file because the header of format 1 is full.
	diskSerialFileName = "disk-serial"
	// memberSerialFileName replaces diskSerialFileName for the serials of member disks. Commit 6a547762 would not
	// update those. The name matches temporaryNameFormat, so that release deletes the file when it starts.
	memberSerialFileName = "state-0000000000000000.tmp.member-serials"
)

// readCurrentSerial caches nothing, because the disk can be replaced under a running daemon.
func (d *Directories) readCurrentSerial() string {
	return cmp.Or(d.Machine.DiskSerial, d.FileSystem.ReadDiskSerial(d.DataDirectory))
}

func (d *Directories) readRecordedSerial(directory string) (string, error) {
	content, err := d.FileSystem.ReadFile(filepath.Join(directory, memberSerialFileName))
	if errors.Is(err, fs.ErrNotExist) {
		content, err = d.FileSystem.ReadFile(filepath.Join(directory, diskSerialFileName))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

// describeDiskChange returns the reason for CauseMoved if the state in directory was written on other disks.
// One disk in common suffices, as in a degraded array. Serials count only if both come from one attribute.
// If the filesystem shows that it has replaced a disk itself since the record, it returns isReplaced instead.
func (d *Directories) describeDiskChange(directory string) (reason string, isReplaced bool, err error) {
	serial, history, _ := strings.Cut(d.readCurrentSerial(), filesystem.ReplacementPrefix)
	if serial == "" {
		return "", false, nil
	}
	recorded, err := d.readRecordedSerial(directory)
	recorded, previousHistory, _ := strings.Cut(recorded, filesystem.ReplacementPrefix)
	recordedLines, isComparable := strings.Split(recorded, "\n"), false
	for line := range strings.SplitSeq(serial, "\n") {
		if slices.Contains(recordedLines, line) {
			return "", false, err
		}
		attribute, _, _ := strings.Cut(line, "=")
		isComparable = isComparable || strings.Contains("\n"+recorded, "\n"+attribute+"=")
	}
	if !isComparable {
		return "", false, err
	}
	if hasReplacedDisk(previousHistory, history) {
		return "", true, nil
	}
	return fmt.Sprintf("the state was written on the disk with %s, but this disk has %s",
		strings.Join(recordedLines, ", "), strings.ReplaceAll(serial, "\n", ", ")), false, nil
}

// hasReplacedDisk reports whether Btrfs has replaced or removed a disk between two serials, given their text after ReplacementPrefix.
func hasReplacedDisk(previous, current string) bool {
	previousReplacedAt, previousDevice, _ := strings.Cut(previous, filesystem.LowestDevicePrefix)
	replacedAt, device, _ := strings.Cut(current, filesystem.LowestDevicePrefix)
	previousID, _ := strconv.ParseUint(previousDevice, 10, 64)
	id, _ := strconv.ParseUint(device, 10, 64)
	return (previousReplacedAt != "" && !slices.Contains([]string{"", "0", previousReplacedAt}, replacedAt)) || (previousID != 0 && id > previousID)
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
	diskHash := d.record.value.DiskHash
	return serial != "" && (recorded != "" && serial != recorded || diskHash != 0 && diskHash != hashIdentifier(serial))
}

// AreDisksUnrecorded reports whether the location record lacks the serials of the data directory's disks.
// The release that wrote it kept the marker of a block-level copy, so another disk may hold the same one.
func (d *Directories) AreDisksUnrecorded() bool {
	return d.record.value.StateID != 0 && d.record.value.DiskHash == 0 && d.readCurrentSerial() != ""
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
	d.diskSerial.Store(&serial)
	recorded, err := d.readRecordedSerial(d.DataDirectory)
	if err != nil || serial == "" || recorded == serial {
		return err
	}
	name, otherName := diskSerialFileName, memberSerialFileName
	if strings.HasPrefix(serial, filesystem.MemberPrefix) {
		name, otherName = otherName, name
	}
	if err := d.WriteFile(filepath.Join(d.DataDirectory, name), []byte(serial)); err != nil {
		return err
	}
	return d.removeDurably(filepath.Join(d.DataDirectory, otherName))
}
