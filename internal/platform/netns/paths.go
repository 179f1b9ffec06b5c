package netns

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// maxProcessPassCount limits the listings of /proc in one scan.
	maxProcessPassCount = 32
	// maxLinkCount limits the descriptors of processLinks.
	maxLinkCount = 3072
)

// scanMounts reads the namespaces that are mounted in the caller's mount namespace,
// and in that of PID 1, which is the host's if the caller runs in a container.
func (s *runningScan) scanMounts() error {
	err := s.scanMountTable("/proc/self/mountinfo", "")
	own, _ := os.Readlink("/proc/self/ns/mnt")
	if first, _ := os.Readlink("/proc/1/ns/mnt"); first != own && first != "" {
		err = errors.Join(err, s.scanMountTable("/proc/1/mountinfo", "/proc/1/root"))
	}
	return err
}

func (s *runningScan) scanMountTable(tablePath, root string) error {
	file, err := os.Open(tablePath)
	if err != nil {
		return err
	}
	defer file.Close()
	s.mountTable.Reset()
	if _, err := s.mountTable.ReadFrom(file); err != nil {
		return err
	}
	for line := range bytes.Lines(s.mountTable.Bytes()) {
		if !bytes.Contains(line, []byte(" - nsfs ")) {
			continue
		}
		// The fourth field is the mount's root, and the fifth its mount point.
		fields := strings.SplitN(string(line), " ", 6)
		if inode, isNetwork := parseLink(fields[3]); isNetwork {
			if err := s.readNamespace(root+unescapeMountPoint(fields[4]), inode); s.isFailure(err) {
				return err
			}
		}
	}
	return nil
}

// unescapeMountPoint decodes the four octal escapes that the kernel writes.
func unescapeMountPoint(path string) string {
	if !strings.Contains(path, `\`) {
		return path
	}
	return strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace(path)
}

// isFailure is false for a namespace that is gone, and for one that the caller may not read.
func (s *runningScan) isFailure(err error) bool {
	if errors.Is(err, fs.ErrPermission) {
		s.restrict(err.Error())
		return false
	}
	return err != nil && !errors.Is(err, ErrNotVisible)
}

// scanProcesses lists /proc until no new process has exited before it was read, since
// such a process may have left its namespace to a child that is not in the listing.
func (s *runningScan) scanProcesses() error {
	isListed := make(map[string]bool, len(s.links))
	defer s.links.retain(isListed)
	for range maxProcessPassCount {
		firstPID, firstErr := readLastPID()
		names, listErr := listDirectory("/proc")
		lastPID, lastErr := readLastPID()
		if err := errors.Join(firstErr, listErr, lastErr); err != nil {
			return err
		}
		// The listing is in ascending order, so it misses a child only if the PIDs wrap around.
		isComplete := lastPID >= firstPID
		// The newest processes are the most likely to exit.
		for index := len(names) - 1; index >= 0; index-- {
			if name := names[index]; name[0] <= '9' && !isListed[name] {
				isListed[name] = true
				err := s.readProcess(name)
				if s.isFailure(err) {
					return err
				}
				isComplete = isComplete && !errors.Is(err, ErrNotVisible)
			}
		}
		if isComplete {
			return nil
		} else if lastPID < firstPID {
			clear(isListed)
		}
	}
	return fmt.Errorf("processes exited during each of %d listings of /proc", maxProcessPassCount)
}

// readProcess returns ErrNotVisible if the process has exited.
func (s *runningScan) readProcess(pid string) error {
	s.yieldProcessor()
	if s.isRead[s.links.readInode(pid)] {
		return nil
	}
	err := s.readTask("/proc/" + pid)
	if errors.Is(err, ErrNotVisible) {
		// A process outlives its first thread.
		threads, _ := listDirectory("/proc/" + pid + "/task")
		for _, thread := range threads {
			if err = s.readTask("/proc/" + pid + "/task/" + thread); !errors.Is(err, ErrNotVisible) {
				break
			}
		}
	}
	return err
}

func (s *runningScan) readTask(directory string) error {
	path := directory + "/ns/net"
	var link [32]byte
	length, err := unix.Readlink(path, link[:])
	if err == nil {
		inode, _ := parseLink(string(link[:length]))
		err = s.readNamespace(path, inode)
	} else {
		err = &fs.PathError{Op: "readlink", Path: path, Err: err}
	}
	// The kernel also answers EACCES for a task that has just been reaped.
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EACCES) && unix.Access(directory, unix.F_OK) != nil {
		return ErrNotVisible
	}
	return err
}

// processLinks holds descriptors of the links /proc/PID/ns/net, by PID, which saves
// most of the cost of reading them. A link keeps no namespace alive.
type processLinks map[string]int

// readInode returns the current namespace of the process, or else zero.
func (l *processLinks) readInode(pid string) uint64 {
	descriptor, isOpen := (*l)[pid]
	if !isOpen {
		var err error
		if len(*l) >= maxLinkCount {
			return 0
		} else if descriptor, err = unix.Open("/proc/"+pid+"/ns/net", unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err != nil {
			return 0
		} else if *l == nil {
			*l = processLinks{}
		}
		(*l)[pid] = descriptor
	}
	var link [32]byte
	length, err := unix.Readlinkat(descriptor, "", link[:])
	if err != nil {
		// The process has exited, and another may have its PID.
		l.closeLink(pid)
		return 0
	}
	inode, _ := parseLink(string(link[:length]))
	return inode
}

func (l *processLinks) closeLink(pid string) {
	_ = unix.Close((*l)[pid])
	delete(*l, pid)
}

// retain closes the links of the processes that are not listed.
func (l *processLinks) retain(isListed map[string]bool) {
	for pid := range *l {
		if !isListed[pid] {
			l.closeLink(pid)
		}
	}
}

// parseLink returns the inode in net:[INODE].
func parseLink(link string) (inode uint64, isNetwork bool) {
	text, isNetwork := strings.CutPrefix(link, "net:[")
	inode, err := strconv.ParseUint(strings.TrimSuffix(text, "]"), 10, 64)
	return inode, isNetwork && err == nil
}

// readLastPID returns the PID that the kernel assigned last.
func readLastPID() (int, error) {
	content, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(bytes.TrimSpace(content[bytes.LastIndexByte(content, ' ')+1:])))
}

func listDirectory(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}
