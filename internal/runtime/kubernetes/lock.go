package kubernetes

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

// daemonLock is the right to run the node's daemon. A newly started pod takes it
// over from the running one, so the daemon is down only for its own restart. The
// kernel releases the locks of a process that dies, and the previous holder then resumes.
type daemonLock struct {
	// A process locks request while it waits for holder.
	holder, request *os.File
}

func openDaemonLock(runtimeDirectory string) (*daemonLock, error) {
	holder, holderErr := os.OpenFile(filepath.Join(runtimeDirectory, "agent.lock"), os.O_CREATE|os.O_RDWR, 0o600)
	request, requestErr := os.OpenFile(filepath.Join(runtimeDirectory, "agent-request.lock"), os.O_CREATE|os.O_RDWR, 0o600)
	return &daemonLock{holder, request}, errors.Join(holderErr, requestErr)
}

// Close releases the lock.
func (l *daemonLock) Close() {
	_ = l.holder.Close()
	_ = l.request.Close()
}

// isUnlinked reports whether a file of the lock was deleted, so that another pod would create its own.
func (l *daemonLock) isUnlinked() bool {
	return slices.ContainsFunc([]*os.File{l.holder, l.request}, func(file *os.File) bool {
		var status unix.Stat_t
		return unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0
	})
}

func tryLock(file *os.File, mode int) bool {
	return unix.Flock(int(file.Fd()), mode|unix.LOCK_NB) == nil
}

// takeOver asks the holder to release the lock, and acquires it.
func (l *daemonLock) takeOver(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the running daemon did not stop within %s", timeout))
	defer cancel()
	defer tryLock(l.request, unix.LOCK_UN)
	for !tryLock(l.request, unix.LOCK_EX) || !tryLock(l.holder, unix.LOCK_EX) {
		if !sleepFor(ctx, takeoverPollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// isRequested reports whether another process is in takeOver.
func (l *daemonLock) isRequested() bool {
	defer tryLock(l.request, unix.LOCK_UN)
	return !tryLock(l.request, unix.LOCK_SH)
}

// tryAcquire acquires the lock if no other process has or requests it.
func (l *daemonLock) tryAcquire() bool { return !l.isRequested() && tryLock(l.holder, unix.LOCK_EX) }

func (l *daemonLock) releaseLock() { tryLock(l.holder, unix.LOCK_UN) }

// yieldLock releases the lock, and acquires it again once no other process has or
// requests it. It returns false after timeout, or if ctx ends first.
func (l *daemonLock) yieldLock(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l.releaseLock()
	for sleepFor(ctx, tickInterval) {
		if l.tryAcquire() {
			return true
		}
	}
	return false
}
