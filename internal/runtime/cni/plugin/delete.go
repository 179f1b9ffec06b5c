package plugin

import (
	"errors"
	"fmt"

	"ringlet/internal/core/attachment"
	"ringlet/internal/platform/netns"
	"ringlet/internal/runtime/cni/spool"
)

// maxPendingReleases limits the spool while the daemon is down.
const maxPendingReleases = 16384

// errOtherNamespace means that a DEL must change nothing.
var errOtherNamespace = errors.New("the container is attached in another network namespace")

// deleteAttachment answers DEL. It succeeds once the release is in the spool or
// in the daemon, whatever has happened to the other.
func (c *invocation) deleteAttachment() error {
	id, err := c.getAllocationID()
	if err != nil {
		return err
	}
	entry := spool.Entry{ID: id}
	if entry.Namespace, err = c.identifyNamespace(); err != nil {
		return err
	}
	lock, err := c.lockAttachment(id)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.checkSpoolCapacity(id); err != nil {
		return err
	}
	isDeleted, err := c.driver.detachContainer(entry)
	if errors.Is(err, errOtherNamespace) {
		return nil
	} else if err != nil {
		return err
	}
	var daemonErr error
	if !isDeleted {
		daemonErr = c.removeUnobservableAddress(entry)
	}
	if err := c.spoolRelease(entry); err != nil {
		return c.releaseWithoutSpool(entry, err)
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

// identifyNamespace returns the namespace at CNI_NETNS, or only that path if the namespace is gone.
func (c *invocation) identifyNamespace() (netns.Reference, error) {
	path := c.getenv("CNI_NETNS")
	namespace, err := netns.Identify(path)
	if errors.Is(err, netns.ErrNotVisible) {
		return netns.Reference{Path: path}, nil
	}
	return namespace, err
}

// isNamedBy reports whether entry applies to an attachment in namespace.
func isNamedBy(namespace netns.Reference, entry spool.Entry) bool {
	return attachment.Namespace(namespace).IsNamedBy(attachment.Namespace(entry.Namespace))
}

// releaseWithoutSpool asks the daemon directly. After storage_failed the daemon has
// the release in memory, and saves it when its disk recovers.
func (c *invocation) releaseWithoutSpool(entry spool.Entry, spoolErr error) error {
	request := fmt.Sprintf(`{"id":%s,"netns":%s}`, c.encodeString(entry.ID), c.encodeNamespace(entry.Namespace))
	if _, err := c.callDaemon("POST", spool.NotificationPath, request); err != nil && getErrorCode(err) != codeIOFailure {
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
// cannot inspect the namespace. Otherwise the address stays,
// because ptp reads it later to delete its masquerading rules.
// An error means that the daemon did not reply.
func (c *invocation) removeUnobservableAddress(entry spool.Entry) error {
	if entry.Namespace.Inode == 0 {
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
	for _, assigned := range assignments {
		_ = entry.Namespace.RemoveAddress(assigned.Addr()) // The main plugin deletes the interface next.
	}
	return err
}

func (c *invocation) spoolRelease(entry spool.Entry) error {
	entry.Uptime = spool.ReadUptime()
	return spool.Locate(c.runtimeDirectory).Write(entry)
}
