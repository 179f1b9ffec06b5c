package plugin

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"ringlet/internal/platform/netns"
	"ringlet/internal/runtime/cni/spool"
)

// maxPendingReleases limits the spool while the daemon is down.
const maxPendingReleases = 16384

// deleteAttachment answers DEL. It succeeds once the release is in the spool or
// in the daemon, whatever has happened to the other.
func (c *invocation) deleteAttachment() error {
	id, err := c.getAllocationID()
	if err != nil {
		return err
	}
	entry := spool.Entry{ID: id}
	if path := c.getenv("CNI_NETNS"); filepath.IsAbs(path) {
		if entry.Namespace, err = netns.Resolve(path); err != nil && !errors.Is(err, netns.ErrNotVisible) {
			return err
		}
	}
	lock, err := c.lockAttachment(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.checkSpoolCapacity(id); err != nil {
		return err
	}
	isDeleted, err := c.driver.detachContainer(id)
	if err != nil {
		return err
	}
	var daemonErr error
	if !isDeleted {
		daemonErr = c.removeUnobservableAddress(&entry)
	}
	if err := c.spoolRelease(entry); err != nil {
		return c.releaseWithoutSpool(id, err)
	}
	if daemonErr == nil {
		daemonErr = c.notifyDaemon()
	}
	// After storage_failed, the data directory would not take the entry either.
	if daemonErr != nil && getErrorCode(daemonErr) != codeIOFailure {
		c.saveDurably(id)
	}
	return nil
}

// releaseWithoutSpool asks the daemon directly. After storage_failed the daemon has
// the release in memory, and saves it when its disk recovers.
func (c *invocation) releaseWithoutSpool(id string, spoolErr error) error {
	if _, err := c.callDaemon("DELETE", formatAllocationPath(id), ""); err != nil && getErrorCode(err) != codeIOFailure {
		return newError(codeTryAgainLater, "cannot record the release: %v, and %v", spoolErr, err)
	}
	return nil
}

// checkSpoolCapacity runs before the write, because the daemon may apply an entry at any time after it.
func (c *invocation) checkSpoolCapacity(id string) error {
	pending := spool.Locate(c.runtimeDirectory)
	paths, err := pending.ListPaths()
	if len(paths) >= maxPendingReleases && !pending.Contains(id) && c.notifyDaemon() != nil {
		return newError(codeTryAgainLater, "%q holds the limit of %d pending releases; start the ringlet daemon", pending, maxPendingReleases)
	}
	return err
}

// removeUnobservableAddress takes the address off its interface if the daemon
// cannot inspect the namespace, and then clears entry.Namespace. Otherwise the
// address stays, because ptp reads it later to delete its masquerading rules.
// An error means that the daemon did not reply.
func (c *invocation) removeUnobservableAddress(entry *spool.Entry) error {
	if entry.Namespace.Path == "" {
		return nil
	}
	request := fmt.Sprintf(`{"path":%s,"inode":%d}`, c.encodeString(entry.Namespace.Path), entry.Namespace.Inode)
	if reply, err := c.callDaemon("POST", spool.InspectionPath, request); err != nil || reply.GetBool("can_inspect") {
		return err
	}
	allocation, err := c.callDaemon("GET", formatAllocationPath(entry.ID), "")
	if getErrorCode(err) == codeCheckFailed {
		return nil
	} else if err != nil {
		return err
	}
	assignments, err := decodeAssignments(allocation)
	remains := func(assigned assignment) bool { return entry.Namespace.RemoveAddress(assigned.Addr()) != nil }
	if err == nil && !slices.ContainsFunc(assignments, remains) {
		entry.Namespace = netns.Reference{}
	}
	return err
}

// spoolRelease writes entry, unless it would replace one that names a namespace
// with one that does not.
func (c *invocation) spoolRelease(entry spool.Entry) error {
	pending := spool.Locate(c.runtimeDirectory)
	if entry.Namespace.Path == "" && pending.Contains(entry.ID) {
		return nil
	}
	return pending.Write(entry)
}
