package netns

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// MayHaveThread is false only if /proc shows every thread, and none is in the namespace.
func (r Reference) MayHaveThread() bool {
	hasExited := func(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }
	processes, err := os.ReadDir("/proc")
	if err != nil {
		return true
	}
	for _, process := range processes {
		if digit := process.Name()[0]; digit < '0' || digit > '9' {
			continue
		}
		directory := "/proc/" + process.Name() + "/task/"
		threads, err := os.ReadDir(directory)
		if err != nil && !hasExited(err) {
			return true
		}
		for _, thread := range threads {
			var status unix.Stat_t
			path := directory + thread.Name() + "/ns/net"
			if err := unix.Stat(path, &status); hasExited(err) || (err == nil && status.Ino != r.Inode) {
				continue
			}
			// If the namespace is gone, another may have its inode.
			if current, err := Identify(path); err != nil || r.mayEqual(current) {
				return true
			}
		}
	}
	return false
}
