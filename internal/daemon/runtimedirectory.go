package daemon

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"ringlet/internal/api"
)

const socketCheckInterval = 5 * time.Second

func (d *Daemon) isSocketDeleted() bool {
	_, err := os.Lstat(api.GetSocketPath(d.config.Storage.RuntimeDirectory))
	return errors.Is(err, fs.ErrNotExist)
}

func (d *Daemon) isDockerSocketDeleted() bool {
	if !d.config.Runtimes.Docker.IsEnabled {
		return false
	}
	_, err := os.Lstat(d.config.Runtimes.Docker.SocketPath)
	return errors.Is(err, fs.ErrNotExist)
}

// needsRuntimeRestore reports whether restoreRuntimeDirectory has work that it can do now.
func (d *Daemon) needsRuntimeRestore() bool {
	return d.isSocketDeleted() || ((d.isRuntimeRestorePending || d.isDockerSocketDeleted()) && d.current.Load().store.IsReopenable())
}

// restoreRuntimeDirectory restarts the instance and the servers, which creates the socket, the mirror and the spool
// again. While the disk has failed it creates only the socket, because the memory may hold the only copy of the state.
func (d *Daemon) restoreRuntimeDirectory() error {
	d.logger.Warn("the socket was deleted; restoring the runtime directory", "path", d.config.Storage.RuntimeDirectory)
	d.stopAllServers()
	d.isRuntimeRestorePending = !d.current.Load().store.IsReopenable()
	if !d.isRuntimeRestorePending {
		if err := d.restartInstance(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(d.config.Storage.RuntimeDirectory, 0o700); err != nil {
		return err
	}
	return d.startServers()
}

// restartInstance opens the saved state again. That holds every acknowledged change even if the last flush fails.
func (d *Daemon) restartInstance() error {
	if err := d.current.Load().shutDown(""); err != nil {
		d.logger.Warn("dropping unsaved changes, none of which was acknowledged", "error", err)
	}
	return d.replaceInstance()
}
