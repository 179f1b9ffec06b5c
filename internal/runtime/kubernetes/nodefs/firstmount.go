package nodefs

import (
	"os"
	"path/filepath"
	"time"
)

// firstMountName is a symbolic link whose target is a time. Two pods can create that atomically, without a temporary file.
const firstMountName = "first-mount"

// RecordFirstMountTime returns when the kubelet created runtimeDirectory, or the zero time if that is unknown. The kubelet
// does so for the chart's first pod of a boot, even if its image is missing. Each pod calls this before it writes there.
func RecordFirstMountTime(runtimeDirectory string) time.Time {
	path := filepath.Join(runtimeDirectory, firstMountName)
	info, statErr := os.Stat(runtimeDirectory)
	if entries, err := os.ReadDir(runtimeDirectory); err == nil && statErr == nil && len(entries) == 0 {
		_ = os.Symlink(info.ModTime().Format(time.RFC3339Nano), path) // Another pod may have been faster.
	}
	text, _ := os.Readlink(path)
	mountTime, _ := time.Parse(time.RFC3339Nano, text)
	return mountTime
}

// RemoveFirstMountTime makes RecordFirstMountTime return the zero time until the next boot.
func RemoveFirstMountTime(runtimeDirectory string) error {
	return os.RemoveAll(filepath.Join(runtimeDirectory, firstMountName))
}
