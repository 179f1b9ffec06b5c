package plugin

import (
	"errors"
	"io/fs"
	"path/filepath"

	"ringlet/internal/cni/spool"
	"ringlet/internal/netns"
)

// maxPendingReleases limits the spool while the daemon is down.
const maxPendingReleases = 16384

// deleteAttachment answers DEL. It succeeds once the release is in the spool,
// whether or not the daemon is running.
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
	if err := c.spoolRelease(entry); err != nil {
		return err
	}
	if c.notifyDaemon() != nil {
		return c.deferRelease(entry)
	}
	return nil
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

// deferRelease leaves entry for the daemon to apply later, also after a reboot.
func (c *invocation) deferRelease(entry spool.Entry) error {
	pending := spool.Locate(c.runtimeDirectory)
	paths, err := pending.ListPaths()
	if err != nil {
		return err
	}
	if len(paths) > maxPendingReleases {
		return errors.Join(
			newError(codeTryAgainLater, "%q holds the limit of %d pending releases; start the ringlet daemon", pending, maxPendingReleases),
			pending.Remove(entry.ID))
	}
	// The link to the durable spool is missing if the daemon has not run since the boot.
	if err := spool.LocateDurable(c.runtimeDirectory).WriteDurably(entry); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
