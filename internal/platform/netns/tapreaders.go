package netns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// tunMajor and tunMinor are the device numbers of /dev/net/tun.
	tunMajor, tunMinor = 10, 200
	// tapDescriptorLimit bounds the work that one process can cause. pasta opens its tap after one socket per port.
	tapDescriptorLimit = 4096
)

// tapReaders tells, during one scan, in which network namespaces a process has a tap open. The zero value is ready.
type tapReaders struct {
	// processes holds the directories of /proc, by the inode of their network namespace.
	processes    map[uint64][]string
	isIncomplete bool
}

// mayHaveReader is false only if every process is readable, and none in namespace has a tap open or exceeds tapDescriptorLimit.
func (r *tapReaders) mayHaveReader(namespace Reference) bool {
	if r.processes == nil {
		r.listProcesses()
	}
	if r.isIncomplete || namespace.Inode == 0 {
		return true
	}
	for _, process := range r.processes[namespace.Inode] {
		tableSize := readDescriptorTableSize(process)
		if tableSize > tapDescriptorLimit {
			return true
		}
		for descriptor := range tableSize {
			var status unix.Statx_t
			err := readCachedStatus(unix.AT_FDCWD, process+"/fd/"+strconv.Itoa(descriptor), &status)
			if errors.Is(err, fs.ErrPermission) || (status.Mode&unix.S_IFMT == unix.S_IFCHR && status.Rdev_major == tunMajor && status.Rdev_minor == tunMinor) {
				return true
			}
		}
	}
	return false
}

// readDescriptorTableSize returns a number above every descriptor of process, or 0 if it has ended.
func readDescriptorTableSize(process string) (size int) {
	status, _ := os.ReadFile(process + "/status")
	_, field, _ := strings.Cut(string(status), "\nFDSize:")
	_, _ = fmt.Sscan(field, &size)
	return size
}

func (r *tapReaders) listProcesses() {
	names, err := listDirectory("/proc")
	r.processes, r.isIncomplete = map[uint64][]string{}, err != nil || !canListProcesses()
	for _, name := range names {
		if name[0] > '9' {
			continue
		}
		var status unix.Statx_t
		if err := readCachedStatus(unix.AT_FDCWD, "/proc/"+name+"/ns/net", &status); err == nil {
			r.processes[status.Ino] = append(r.processes[status.Ino], "/proc/"+name)
		} else if errors.Is(err, fs.ErrPermission) {
			r.isIncomplete = true
		}
	}
}
