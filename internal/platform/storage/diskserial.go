package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// diskSerialFileName holds the MachineIdentity.DiskSerial under which the state
// was written. It is a separate file because the header of format 1 is full.
const diskSerialFileName = "disk-serial"

// serialAttributes are the sysfs attributes of virtio, of NVMe and of SCSI disks.
var serialAttributes = []string{"serial", "device/serial", "device/wwid"}

// readDiskSerial returns ATTRIBUTE=SERIAL for the disk that holds directory, or
// its nearest existing parent. It is empty for a device without a serial, such as
// a logical volume, whose disks can be replaced while it stays the same.
func readDiskSerial(directory string) string {
	var status unix.Stat_t
	for unix.Stat(directory, &status) != nil && directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
	}
	return readDeviceSerial(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
}

func readDeviceSerial(device string) string {
	if _, err := readIdentifier(device + "/partition"); err == nil {
		device += "/.." // The kernel follows the symbolic link first, so the path must not be cleaned.
	}
	for _, attribute := range serialAttributes {
		if serial, err := readIdentifier(device + "/" + attribute); err == nil && serial != "" {
			return attribute + "=" + serial
		}
	}
	return ""
}

func (d *directories) readRecordedSerial(directory string) (string, error) {
	content, err := d.readFile(filepath.Join(directory, diskSerialFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(content), err
}

// describeDiskChange returns the reason for CauseMoved if the state in directory
// was written on another disk. Serials count only if both come from one attribute.
func (d *directories) describeDiskChange(directory string) (string, error) {
	if d.machine.DiskSerial == "" {
		return "", nil
	}
	recorded, err := d.readRecordedSerial(directory)
	attribute, _, _ := strings.Cut(d.machine.DiskSerial, "=")
	if err != nil || recorded == d.machine.DiskSerial || !strings.HasPrefix(recorded, attribute+"=") {
		return "", err
	}
	return fmt.Sprintf("the state was written on the disk with %s, but this disk has %s", recorded, d.machine.DiskSerial), nil
}

// recordDiskSerial must follow the decision that the state belongs to this disk.
func (d *directories) recordDiskSerial() error {
	if d.machine.DiskSerial == "" {
		return nil
	}
	if recorded, err := d.readRecordedSerial(d.dataDirectory); err != nil || recorded == d.machine.DiskSerial {
		return err
	}
	temporaryPath := filepath.Join(d.dataDirectory, fmt.Sprintf(temporaryNameFormat, 0))
	file, err := d.fileSystem.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	defer closeHandle(file)
	_, err = file.WriteAt([]byte(d.machine.DiskSerial), 0)
	if err = errors.Join(err, file.SyncData()); err != nil {
		return err
	}
	return errors.Join(d.fileSystem.Rename(temporaryPath, filepath.Join(d.dataDirectory, diskSerialFileName)), d.fileSystem.SyncDirectory(d.dataDirectory))
}
