package statedir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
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

// describeDiskChange returns the reason for CauseMoved if the state in directory
// was written on another disk. Serials count only if both come from one attribute.
func (d *Directories) describeDiskChange(directory string) (string, error) {
	serial := d.readCurrentSerial()
	if serial == "" {
		return "", nil
	}
	recorded, err := d.readRecordedSerial(directory)
	attribute, _, _ := strings.Cut(serial, "=")
	if err != nil || recorded == serial || !strings.HasPrefix(recorded, attribute+"=") {
		return "", err
	}
	return fmt.Sprintf("the state was written on the disk with %s, but this disk has %s", recorded, serial), nil
}

// RecordDiskSerial must follow the decision that the state belongs to this disk.
func (d *Directories) RecordDiskSerial() error {
	serial := d.readCurrentSerial()
	if serial == "" {
		return nil
	}
	if recorded, err := d.readRecordedSerial(d.DataDirectory); err != nil || recorded == serial {
		return err
	}
	return d.WriteFile(filepath.Join(d.DataDirectory, diskSerialFileName), []byte(serial))
}
