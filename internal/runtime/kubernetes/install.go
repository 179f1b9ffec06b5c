package kubernetes

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// installExecutables copies the plugin and the command from the image to the node.
func (o *options) installExecutables() error {
	return errors.Join(o.installExecutable("ringlet-ipam", o.pluginDirectory), o.installExecutable("ringlet", o.commandDirectory))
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

// writeNetworkConfig makes the container runtime report the node's network as ready.
func (o *options) writeNetworkConfig() error {
	if current, _ := os.ReadFile(o.networkConfigFile); o.networkConfigFile == "" || string(current) == o.networkConfig {
		return nil
	}
	return renameio.WriteFile(o.networkConfigFile, []byte(o.networkConfig), 0o644, renameio.WithTempDir(filepath.Dir(o.networkConfigFile)))
}

func (o *options) setReadiness(isReady bool) error {
	if isReady {
		return os.WriteFile(o.readyFile, nil, 0o600)
	}
	return os.RemoveAll(o.readyFile)
}
