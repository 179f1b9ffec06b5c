package netns

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxListingCount limits the listings of /proc in one search, and maxFollowedCount
	// the newer PIDs that are read after each.
	maxListingCount  = 8
	maxFollowedCount = 1 << 16
	// maxLinkCount limits the descriptors of processTable. They also take at most one in
	// descriptorShareDivisor of RLIMIT_NOFILE, because requests need the others.
	maxLinkCount           = 3072
	descriptorShareDivisor = 8
	// The search yields its processor once per yieldInterval, because the kernel often wakes a
	// request's thread there. After maxYieldingTime the host is busy, and the search must end.
	yieldInterval   = 400 * time.Microsecond
	maxYieldingTime = 20 * time.Millisecond
)

// processTable finds the network namespaces of processes.
type processTable struct {
	// links holds descriptors of /proc/PID/ns/net, by PID, which saves most of the cost of
	// reading them. Such a descriptor keeps no namespace alive.
	links         map[string]int
	linkLimit     int
	permissionErr error
}

// visitNamespaces visits each namespace that has a process throughout the call.
//
// A process that exits before it is read may leave its namespace to a child that the
// listing lacks. So the PIDs that were assigned since the start are read too, in the
// order of their assignment, which puts each child after its parent.
func (t *processTable) visitNamespaces(visit visitFunc) error {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // After an error, no link is kept.
	t.linkLimit, t.permissionErr = int(min(maxLinkCount, limit.Cur/descriptorShareDivisor)), nil
	for range maxListingCount {
		lastPID, err := readLastNumber("/proc/loadavg")
		if err == nil {
			err = t.visitListed(visit)
		}
		if err != nil {
			return err
		}
		if isComplete, err := t.visitAssignedAfter(lastPID, visit); isComplete || err != nil {
			return err
		}
	}
	return fmt.Errorf("over %d processes started after each of %d listings of /proc", maxFollowedCount, maxListingCount)
}

// visitListed lists /proc twice, because a child has its PID before a listing shows it.
// If its parent has exited unread, the second listing follows the end of that fork.
func (t *processTable) visitListed(visit visitFunc) error {
	previous := t.links
	t.links = make(map[string]int, len(previous))
	defer closeLinks(previous)
	yieldProcessor := newYielder()
	isListed, isVisited := make(map[string]bool, len(previous)), map[uint64]bool{}
	for range 2 {
		names, err := listDirectory("/proc")
		if err != nil {
			return err
		}
		for _, pid := range slices.DeleteFunc(names, func(name string) bool { return name[0] > '9' || isListed[name] }) {
			isListed[pid] = true
			yieldProcessor()
			if inode := t.readCachedLink(pid, previous); isVisited[inode] || (inode != 0 && visit("/proc/"+pid+"/ns/net", inode) == nil) {
				isVisited[inode] = true
			} else if err := t.visitProcess(pid, visit); err != nil && !errors.Is(err, ErrNotVisible) {
				return err
			}
		}
	}
	return nil
}

func newYielder() (yieldProcessor func()) {
	beganAt, yieldedAfter := time.Now(), time.Duration(0)
	return func() {
		if elapsed := time.Since(beganAt); elapsed-yieldedAfter >= yieldInterval && elapsed < maxYieldingTime {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			yieldedAfter = time.Since(beganAt)
		}
	}
}

// visitAssignedAfter reads the PIDs after pid in batches, until none of a batch has exited.
func (t *processTable) visitAssignedAfter(pid int, visit visitFunc) (isComplete bool, _ error) {
	for followedCount := 0; !isComplete; {
		lastPID, err := readLastNumber("/proc/loadavg")
		endPID := lastPID + 1
		if lastPID < pid && err == nil {
			endPID, err = readLastNumber("/proc/sys/kernel/pid_max")
			endPID = max(endPID, pid+1)
		}
		if err != nil {
			return false, err
		}
		if followedCount += (lastPID - pid + endPID) % endPID; followedCount > maxFollowedCount {
			return false, nil
		}
		for isComplete = true; pid != lastPID; {
			pid = (pid + 1) % endPID
			if err := t.visitProcess(strconv.Itoa(pid), visit); errors.Is(err, ErrNotVisible) {
				isComplete = false
			} else if err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// visitProcess returns ErrNotVisible if the process has exited.
func (t *processTable) visitProcess(pid string, visit visitFunc) error {
	if errors.Is(unix.Access("/proc/"+pid, unix.F_OK), unix.ENOENT) {
		return ErrNotVisible
	}
	err := t.visitTask("/proc/"+pid, visit)
	if errors.Is(err, ErrNotVisible) {
		// A process outlives its first thread.
		threads, _ := listDirectory("/proc/" + pid + "/task")
		for _, thread := range threads {
			if err = t.visitTask("/proc/"+pid+"/task/"+thread, visit); !errors.Is(err, ErrNotVisible) {
				break
			}
		}
	}
	return err
}

func (t *processTable) visitTask(directory string, visit visitFunc) error {
	path := directory + "/ns/net"
	inode, err := readLink(unix.AT_FDCWD, path)
	if err == nil {
		return visit(path, inode)
	}
	// The kernel also answers EACCES for a task that has just been reaped.
	isReaped := errors.Is(err, unix.EACCES) && unix.Access(directory, unix.F_OK) != nil
	if isReaped || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) {
		return ErrNotVisible
	}
	if err = (&fs.PathError{Op: "readlink", Path: path, Err: err}); errors.Is(err, fs.ErrPermission) {
		t.permissionErr = err
		return nil
	}
	return err
}

// readCachedLink returns the current namespace of the process, or else zero. It moves
// the descriptor from previous to links.
func (t *processTable) readCachedLink(pid string, previous map[string]int) (inode uint64) {
	descriptor, isOpen := previous[pid]
	delete(previous, pid)
	var err error
	if !isOpen {
		if len(t.links)+len(previous) >= t.linkLimit {
			return 0
		} else if descriptor, err = unix.Open("/proc/"+pid+"/ns/net", unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err != nil {
			return 0
		}
	}
	if inode, err = readLink(descriptor, ""); err == nil {
		t.links[pid] = descriptor
	} else {
		// The process has exited, and another may have its PID.
		_ = unix.Close(descriptor)
	}
	return inode
}

func closeLinks(links map[string]int) {
	for _, descriptor := range links {
		_ = unix.Close(descriptor)
	}
}

func readLink(directory int, path string) (inode uint64, _ error) {
	var link [32]byte
	length, err := unix.Readlinkat(directory, path, link[:])
	if err == nil {
		inode, _ = parseLink(string(link[:length]))
	}
	return inode, err
}

// parseLink returns the inode in net:[INODE].
func parseLink(link string) (inode uint64, isNetwork bool) {
	text, isNetwork := strings.CutPrefix(link, "net:[")
	inode, err := strconv.ParseUint(strings.TrimSuffix(text, "]"), 10, 64)
	return inode, isNetwork && err == nil
}

// readLastNumber returns the last field of a file. In /proc/loadavg it is the PID that was assigned last.
func readLastNumber(path string) (int, error) {
	// Package os needs twice as many system calls, during which more PIDs are assigned.
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	var buffer [128]byte
	count, err := unix.Read(descriptor, buffer[:])
	if err != nil {
		return 0, &fs.PathError{Op: "read", Path: path, Err: err}
	}
	content := bytes.TrimSpace(buffer[:count])
	return strconv.Atoi(string(content[bytes.LastIndexByte(content, ' ')+1:]))
}

func listDirectory(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}
