package filesystem

import "golang.org/x/sys/unix"

// reservedInodeCount fills two of ext4's inode blocks.
const reservedInodeCount = 32

// ReserveInodes implements FileSystem with unnamed files, because ext4 assigns
// the lowest free inode. A failure costs only speed, so none is reported.
func (OS) ReserveInodes(directory string) (release func()) {
	var descriptors []int
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) == nil && status.Type == unix.EXT4_SUPER_MAGIC {
		for range reservedInodeCount {
			if descriptor, err := unix.Open(directory, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600); err == nil {
				descriptors = append(descriptors, descriptor)
			}
		}
	}
	release = func() {
		for _, descriptor := range descriptors {
			_ = unix.Close(descriptor)
		}
		descriptors = nil
	}
	// The reservation must not take the last descriptor or inode from the real file.
	if len(descriptors) < reservedInodeCount {
		release()
	}
	return release
}
