package kubernetes

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// pluginNames lists the CNI plugins in the image.
var pluginNames = []string{"ringlet-ipam", "ringlet-veth"}

// installExecutables copies the plugins and the command from the image to the node.
func (o *options) installExecutables() error {
	err := o.installExecutable("ringlet", o.commandDirectory)
	for _, name := range pluginNames {
		err = errors.Join(err, o.installExecutable(name, o.pluginDirectory))
	}
	return err
}

// installExecutable does nothing if directory is empty. The runtime never executes a partial file.
func (o *options) installExecutable(name, directory string) error {
	if directory == "" {
		return nil
	}
	source, err := os.Open(filepath.Join(o.executableDirectory, name))
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := renameio.NewPendingFile(filepath.Join(directory, name), renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o755))
	if err != nil {
		return err
	}
	defer func() { _ = target.Cleanup() }()
	if _, err := io.Copy(target, source); err != nil {
		return err
	}
	return target.CloseAtomicallyReplace()
}

func (o *options) setReadiness(isReady bool) error {
	if isReady {
		return os.WriteFile(o.readyFile, nil, 0o600)
	}
	return os.RemoveAll(o.readyFile)
}
