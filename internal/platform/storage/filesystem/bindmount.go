package filesystem

import (
	"path/filepath"

	"github.com/moby/sys/mountinfo"
)

// IsOtherDirectoryMounted reports whether path, which is on its parent's filesystem, is known to show another directory of that filesystem.
func IsOtherDirectoryMounted(path string) bool {
	mounts, err := mountinfo.GetMounts(mountinfo.ParentsFilter(path))
	return err == nil && findSourcePath(mounts, path) != filepath.Join(findSourcePath(mounts, filepath.Dir(path)), filepath.Base(path))
}

// findSourcePath returns path relative to the root of its filesystem.
func findSourcePath(mounts []*mountinfo.Info, path string) (sourcePath string) {
	maxLength := 0
	for _, mount := range mounts {
		if relativePath, _ := filepath.Rel(mount.Mountpoint, path); filepath.IsLocal(relativePath) && len(mount.Mountpoint) >= maxLength {
			sourcePath, maxLength = filepath.Join(mount.Root, relativePath), len(mount.Mountpoint)
		}
	}
	return sourcePath
}
