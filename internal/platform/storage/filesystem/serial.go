package filesystem

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// serialAttributes are the sysfs attributes of virtio, of NVMe and of SCSI disks.
var serialAttributes = []string{"serial", "device/serial", "device/wwid"}

// ReadDiskSerial implements FileSystem.
func (OS) ReadDiskSerial(directory string) string {
	var status unix.Stat_t
	for unix.Stat(directory, &status) != nil && directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
	}
	return readDeviceSerial(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
}

func readDeviceSerial(device string) string {
	if _, err := os.Stat(device + "/partition"); err == nil {
		device += "/.." // The kernel follows the symbolic link first, so the path must not be cleaned.
	}
	for _, attribute := range serialAttributes {
		content, _ := os.ReadFile(device + "/" + attribute) // A disk has at most some of the attributes.
		if serial := strings.ToLower(strings.TrimSpace(string(content))); serial != "" {
			return attribute + "=" + serial
		}
	}
	return ""
}
