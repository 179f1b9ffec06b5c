package plugin

import (
	"errors"
	"hash/fnv"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lockFileName      = "attachments.lock"
	lockRetryInterval = 2 * time.Millisecond
)

// lockAttachment orders the ADDs and DELs of id. On a timeout the runtime kills
// only the main plugin, so this process may be an orphan that runs beside the
// runtime's next command. An orphan either gets the lock first and finishes
// before that command, or gets it later and fails here.
func (c *invocation) lockAttachment(id string) (io.Closer, error) {
	if err := os.MkdirAll(c.runtimeDirectory, 0o700); err != nil {
		return nil, err
	}
	// os.OpenFile would also start the runtime's poller.
	path := filepath.Join(c.runtimeDirectory, lockFileName)
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), path)
	hash := fnv.New64a()
	hash.Write([]byte(id))
	if err = lockByte(file, int64(hash.Sum64()>>2), c.deadline); err != nil {
		err = newError(codeTryAgainLater, "lock %q against other commands: %v", id, err)
	} else if c.isOrphaned() {
		err = newError(codeIOFailure, "the caller has closed standard output")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func lockByte(file *os.File, offset int64, deadline time.Time) error {
	region := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
	for {
		err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &region)
		if !errors.Is(err, unix.EAGAIN) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(lockRetryInterval)
	}
}

// isOrphaned reports whether the output is a pipe without a reader.
func (c *invocation) isOrphaned() bool {
	file, isFile := c.output.(*os.File)
	if !isFile {
		return false
	}
	descriptors := []unix.PollFd{{Fd: int32(file.Fd())}}
	err := retryInterrupted(func() error {
		_, err := unix.Poll(descriptors, 0)
		return err
	})
	return err == nil && descriptors[0].Revents&unix.POLLERR != 0
}

func retryInterrupted(systemCall func() error) error {
	for {
		if err := systemCall(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
