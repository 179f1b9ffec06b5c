// Package watch reports that another process may have deleted, replaced or
// overwritten a file. It uses inotify directly, because the event mask must
// exclude the writes and renames of every commit, and fsnotify's mask is fixed.
package watch

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/wakeup"
)

const (
	directoryEvents = unix.IN_DELETE | unix.IN_CLOSE_WRITE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF
	// A rename over the file changes its link count, which is an attribute.
	fileEvents = unix.IN_ATTRIB | unix.IN_MOVE_SELF
	// debounceDelay lets a recursive deletion or copy end before the repair starts.
	debounceDelay = 50 * time.Millisecond
	// maxDebounceTime limits how long continuous events postpone the repair.
	maxDebounceTime = 500 * time.Millisecond
)

// Watcher watches one file and its directory.
type Watcher struct {
	path       string
	descriptor int
	events     *os.File
}

// New returns a watcher of path. It fails at the user's limit of inotify instances.
func New(path string) (*Watcher, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	return &Watcher{path: path, descriptor: descriptor, events: os.NewFile(uintptr(descriptor), "inotify")}, nil
}

// Run calls repair once at the start and then after each series of events, until
// ctx ends or inotify fails. It then closes the watcher.
func (w *Watcher) Run(ctx context.Context, repair func()) error {
	defer w.events.Close()
	notifications := make(chan struct{}, 1)
	go w.forwardEvents(notifications)
	debounce := time.NewTimer(0)
	defer debounce.Stop()
	var deadline time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-notifications:
			if deadline.IsZero() {
				deadline = time.Now().Add(maxDebounceTime)
			}
			debounce.Reset(min(debounceDelay, time.Until(deadline)))
		case <-debounce.C:
			deadline = time.Time{}
			// The watches precede the repair, so that no change is missed between them.
			// A repair that creates the file therefore needs another iteration.
			if err := w.addWatches(); errors.Is(err, unix.ENOENT) {
				debounce.Reset(debounceDelay)
			} else if err != nil {
				return err
			}
			repair()
		}
	}
}

func (w *Watcher) addWatches() error {
	_, err := unix.InotifyAddWatch(w.descriptor, filepath.Dir(w.path), directoryEvents)
	if err == nil {
		_, err = unix.InotifyAddWatch(w.descriptor, w.path, fileEvents)
	}
	return os.NewSyscallError("inotify_add_watch", err)
}

// forwardEvents returns when the watcher is closed.
func (w *Watcher) forwardEvents(notifications chan<- struct{}) {
	buffer := make([]byte, unix.SizeofInotifyEvent+unix.NAME_MAX+1)
	for {
		if _, err := w.events.Read(buffer); err != nil {
			return
		}
		wakeup.SendSignal(notifications)
	}
}
