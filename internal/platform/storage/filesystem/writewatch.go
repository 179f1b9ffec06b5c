package filesystem

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// WriteWatch reports the accesses to one file without reading its change time. Since Linux 6.13, that read
// gives the next write a new timestamp, which ext4 without a journal then writes in fdatasync.
type WriteWatch interface {
	// TakeEvents reports the accesses since its last call. A write through a memory mapping raises no
	// event, so the watch is incomplete once isOpened has been true.
	TakeEvents() (isWritten, isOpened bool)
	// Close returns at once.
	Close()
}

// inotifyWatch is an inotify descriptor that nothing polls, so that an event wakes no thread.
type inotifyWatch int

// WatchWrites fails at the user's limit of inotify instances.
func (file osFile) WatchWrites() (WriteWatch, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	watch, path := inotifyWatch(descriptor), fmt.Sprint("/proc/self/fd/", file.Fd())
	if _, err := unix.InotifyAddWatch(descriptor, path, unix.IN_MODIFY|unix.IN_OPEN|unix.IN_CLOSE_WRITE); err != nil {
		watch.Close()
		return nil, os.NewSyscallError("inotify_add_watch", err)
	}
	return watch, nil
}

func (w inotifyWatch) TakeEvents() (isWritten, isOpened bool) {
	// The kernel merges equal consecutive events, so a second one is of another kind. A file's events have no name.
	var buffer [2 * unix.SizeofInotifyEvent]byte
	count, err := unix.Read(int(w), buffer[:])
	if errors.Is(err, unix.EAGAIN) {
		return false, false
	}
	const maskOffset = 4
	isOnlyWritten := count == unix.SizeofInotifyEvent && binary.NativeEndian.Uint32(buffer[maskOffset:]) == unix.IN_MODIFY
	return true, !isOnlyWritten
}

// Close does not wait for the kernel's grace period of about 10 ms.
func (w inotifyWatch) Close() { go unix.Close(int(w)) }
