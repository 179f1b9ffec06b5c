package netns

import (
	"bytes"
	"errors"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// visitFunc receives a path of the namespace with inode. It returns ErrNotVisible if the path is obsolete.
type visitFunc func(path string, inode uint64) error

// mountTable is the mountinfo file of one mount namespace.
type mountTable struct {
	// The file is outside Go's poller, which would consume its events.
	descriptor int
	// root precedes each mount point.
	root        string
	namespaceID uint64
	// listedIDs holds the mounts at the latest pollChange, and visitedIDs those that need no further visit, in ascending order.
	listedIDs, visitedIDs []uint64
	// isVisited means that every namespace was visited after the latest change that poll has reported.
	isVisited bool
	content   []byte
}

// openMountTables opens the caller's table, and that of PID 1, which is the host's if
// the caller runs in a container.
func openMountTables() (tables []*mountTable, _ error) {
	rootByProcess := map[string]string{"/proc/self": ""}
	own, _ := os.Readlink("/proc/self/ns/mnt")
	if first, _ := os.Readlink("/proc/1/ns/mnt"); first != own && first != "" {
		rootByProcess["/proc/1"] = "/proc/1/root"
	}
	for process, root := range rootByProcess {
		descriptor, err := unix.Open(process+"/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			closeMountTables(tables)
			return nil, &fs.PathError{Op: "open", Path: process + "/mountinfo", Err: err}
		}
		table := &mountTable{descriptor: descriptor, root: root}
		if root != "" {
			table.namespaceID = readMountNamespaceID(process + "/ns/mnt")
		}
		tables = append(tables, table)
	}
	return tables, nil
}

func closeMountTables(tables []*mountTable) {
	for _, table := range tables {
		_ = unix.Close(table.descriptor)
	}
}

// pollChange clears isVisited if a mount has changed since the last call.
func (t *mountTable) pollChange() {
	eventCount, err := unix.Poll([]unix.PollFd{{Fd: int32(t.descriptor), Events: unix.POLLPRI}}, 0)
	t.isVisited = t.isVisited && eventCount == 0 && err == nil
	if !t.isVisited {
		t.listedIDs = t.listMountIDs()
	}
}

// visitNamespaces visits at least the mounted network namespaces that no earlier call has visited.
func (t *mountTable) visitNamespaces(visit visitFunc) error {
	if t.isVisited {
		return nil
	}
	ids := t.listedIDs
	if t.visitNewMounts(ids, visit) {
		t.isVisited, t.visitedIDs = true, ids
		return nil
	}
	if err := t.readContent(); err != nil {
		return &fs.PathError{Op: "read", Path: "mountinfo", Err: err}
	}
	for mountPoint, inode := range listMountedNamespaces(t.content) {
		if err := visit(t.root+mountPoint, inode); errors.Is(err, ErrNotVisible) {
			ids = t.visitedIDs // Another mount may cover this one for now.
		} else if err != nil {
			return err
		}
	}
	t.isVisited, t.visitedIDs = true, ids
	return nil
}

// listMountedNamespaces yields the mount point and the inode of each network namespace in the content of a mountinfo file.
func listMountedNamespaces(content []byte) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for line := range bytes.Lines(content) {
			if !bytes.Contains(line, []byte(" - nsfs ")) {
				continue
			}
			// The fourth field is the mount's root, and the fifth its mount point.
			fields := strings.SplitN(string(line), " ", 6)
			if inode, isNetwork := parseLink(fields[3]); isNetwork && !yield(unescapeMountPoint(fields[4]), inode) {
				return
			}
		}
	}
}

func (t *mountTable) readContent() error {
	for t.content = t.content[:0]; ; {
		t.content = slices.Grow(t.content, os.Getpagesize())
		count, err := unix.Pread(t.descriptor, t.content[len(t.content):cap(t.content)], int64(len(t.content)))
		if count <= 0 {
			return err
		}
		t.content = t.content[:len(t.content)+count]
	}
}

// unescapeMountPoint decodes the four octal escapes that the kernel writes.
func unescapeMountPoint(path string) string {
	if !strings.Contains(path, `\`) {
		return path
	}
	return strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace(path)
}
