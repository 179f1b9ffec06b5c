package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const takeoverPollInterval = 5 * time.Millisecond

// Lock is the right to run the node's daemon. A newly started pod takes it
// over from the running one, so the daemon is down only for its own restart. The
// kernel releases the locks of a process that dies, and the previous holder then resumes.
type Lock struct {
	// A process locks request while it waits for holder.
	holder, request *os.File
	isHeld          bool
}

// OpenLock does not acquire the lock.
func OpenLock(runtimeDirectory string) (*Lock, error) {
	const flags = os.O_CREATE | os.O_RDWR
	holder, holderErr := os.OpenFile(filepath.Join(runtimeDirectory, "agent.lock"), flags, 0o600)
	request, requestErr := os.OpenFile(filepath.Join(runtimeDirectory, "agent-request.lock"), flags, 0o600)
	return &Lock{holder: holder, request: request}, errors.Join(holderErr, requestErr)
}

// Close releases the lock.
func (l *Lock) Close() {
	l.isHeld = false
	_ = l.holder.Close()
	_ = l.request.Close()
}

// IsUnlinked reports whether a file of the lock was deleted, so that another pod would create its own.
func (l *Lock) IsUnlinked() bool {
	return slices.ContainsFunc([]*os.File{l.holder, l.request}, func(file *os.File) bool {
		var status unix.Stat_t
		return unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0
	})
}

func tryLock(file *os.File, mode int) bool {
	return unix.Flock(int(file.Fd()), mode|unix.LOCK_NB) == nil
}

// TakeOver asks the holder to release the lock, and acquires it.
func (l *Lock) TakeOver(ctx context.Context, timeout time.Duration) error {
	cause := fmt.Errorf("the running daemon did not stop within %s", timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, cause)
	defer cancel()
	defer tryLock(l.request, unix.LOCK_UN)
	for !tryLock(l.request, unix.LOCK_EX) || !tryLock(l.holder, unix.LOCK_EX) {
		if !SleepFor(ctx, takeoverPollInterval) {
			return context.Cause(ctx)
		}
	}
	l.isHeld = true
	return nil
}

// IsRequested reports whether another process is in TakeOver.
func (l *Lock) IsRequested() bool {
	defer tryLock(l.request, unix.LOCK_UN)
	return !tryLock(l.request, unix.LOCK_SH)
}

// TryAcquire acquires the lock if no other process has or requests it.
func (l *Lock) TryAcquire() bool {
	isAcquired := !l.IsRequested() && tryLock(l.holder, unix.LOCK_EX)
	l.isHeld = l.isHeld || isAcquired
	return isAcquired
}

// IsHeld reports whether this process has the lock.
func (l *Lock) IsHeld() bool { return l.isHeld }

// Release does nothing unless this process has the lock.
func (l *Lock) Release() {
	l.isHeld = false
	tryLock(l.holder, unix.LOCK_UN)
}

// Yield releases the lock, and acquires it again once no other process has or
// requests it. It returns false after timeout, or if ctx ends first.
func (l *Lock) Yield(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l.Release()
	for SleepFor(ctx, TickInterval) {
		if l.TryAcquire() {
			return true
		}
	}
	return false
}
