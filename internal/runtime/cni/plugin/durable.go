package plugin

import (
	"errors"
	"os"
	"time"

	"ringlet/internal/runtime/cni/spool"
)

const (
	// saveCommand is the CNI_COMMAND of the child process that saveDurably starts.
	// The variables name its runtime directory and its allocation ID.
	saveCommand           = "RINGLET_SAVE_RELEASE"
	saveDirectoryVariable = "RINGLET_RUNTIME_DIR"
	saveIDVariable        = "RINGLET_RELEASE_ID"
	saveTimeout           = time.Second
)

// saveDurably tries to copy the pending release of id to the data directory, where
// it survives a reboot. A child process writes it, because a process that writes to
// a frozen disk cannot exit. If the copy fails and the host reboots before the daemon
// has applied the release, garbage collection recovers the address.
func (c *invocation) saveDurably(id string) {
	// The link is missing if the daemon has not run since the boot.
	if _, err := os.Lstat(string(spool.LocateDurable(c.runtimeDirectory))); err != nil {
		return
	}
	// The child inherits no descriptor, so the runtime does not wait for it.
	child, err := os.StartProcess("/proc/self/exe", []string{c.executable}, &os.ProcAttr{Env: []string{
		"CNI_COMMAND=" + saveCommand, saveDirectoryVariable + "=" + c.runtimeDirectory, saveIDVariable + "=" + id,
	}})
	if err != nil {
		return
	}
	exited := make(chan struct{})
	go func() {
		_, _ = child.Wait() // The release is recorded whatever the result.
		close(exited)
	}()
	select {
	case <-exited:
	case <-time.After(saveTimeout):
	}
}

// copyPendingRelease runs in the child process of saveDurably.
func (c *invocation) copyPendingRelease() error {
	directory, id := c.getenv(saveDirectoryVariable), c.getenv(saveIDVariable)
	pending, durable := spool.Locate(directory), spool.LocateDurable(directory)
	var err error
	for _, entry := range pending.ListEntries(id) {
		err = errors.Join(err, durable.WriteDurably(entry))
	}
	if err == nil && !pending.Contains(id) {
		// The daemon has applied the entry in the meantime.
		return errors.Join(durable.Remove(id), durable.Sync())
	}
	return err
}
