package filesystem

import (
	"fmt"
	"path/filepath"

	"github.com/moby/sys/mountinfo"
)

// isBoundToItself reports whether the mount at path shows the directory that it covers, as in a service's sandbox.
func isBoundToItself(path string) bool {
	mounts, err := mountinfo.GetMounts(mountinfo.ParentsFilter(path))
	coveredPath := filepath.Join(findSourcePath(mounts, filepath.Dir(path)), filepath.Base(path))
	return err == nil && findSourcePath(mounts, path) == coveredPath
}

// findSourcePath returns the device of path, followed by path relative to the root of that filesystem.
func findSourcePath(mounts []*mountinfo.Info, path string) (sourcePath string) {
	maxLength := 0
	for _, mount := range mounts {
		if relativePath, _ := filepath.Rel(mount.Mountpoint, path); filepath.IsLocal(relativePath) && len(mount.Mountpoint) >= maxLength {
			device := fmt.Sprintf("%d:%d", mount.Major, mount.Minor)
			sourcePath, maxLength = filepath.Join(device, mount.Root, relativePath), len(mount.Mountpoint)
		}
	}
	return sourcePath
}
