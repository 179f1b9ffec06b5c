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

// restoreRuntimeDirectory restarts the instance and the servers, which creates the socket, the mirror and the spool again.
func (d *Daemon) restoreRuntimeDirectory() error {
	d.logger.Warn("the socket was deleted; restoring the runtime directory", "path", d.config.Storage.RuntimeDirectory)
	if err := d.shutDown(""); err != nil {
		return err
	}
	if err := d.replaceInstance(); err != nil {
		return err
	}
	return d.startServers()
}
