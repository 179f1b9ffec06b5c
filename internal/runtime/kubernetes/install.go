package kubernetes

import (
	"errors"
	"os"
	"path/filepath"

	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/nodefs"
)

// pluginNames lists the CNI plugins in the image.
var pluginNames = []string{"ringlet-ipam", "ringlet-veth"}

// installExecutables copies the plugins and the command from the image to the node.
func (o *options) installExecutables() error {
	err := nodefs.InstallExecutable(filepath.Join(o.executableDirectory, "ringlet"), o.commandDirectory)
	for _, name := range pluginNames {
		err = errors.Join(err, nodefs.InstallExecutable(filepath.Join(o.executableDirectory, name), o.pluginDirectory))
	}
	return err
}

func (o *options) setReadiness(isReady bool) error {
	if isReady {
		return os.WriteFile(o.readyFile, nil, 0o600)
	}
	return os.RemoveAll(o.readyFile)
}

func (o *options) getNetworkConfig() cniconfig.Config {
	return cniconfig.Config{Path: o.networkConfigFile, Contents: o.networkConfig, DataDirectory: o.dataDirectory}
}

// disableOverridingConfigs keeps other allocators from serving pods. The caller holds the daemon's lock.
func (a *agent) disableOverridingConfigs() error {
	if a.options.needsImport && !a.options.getNetworkConfig().WasInstalled() {
		return nil // Until the import has finished, the operator edits the previous allocator's file.
	}
	names, err := a.options.getNetworkConfig().DisableOverridingFiles()
	if len(names) > 0 {
		a.logger.Warn("disabled the network configurations that took precedence over Ringlet's; "+
			"recreate the pods that started with them, since their addresses may be duplicates", "files", names)
	}
	return err
}

// withdrawNode makes the node and the pod unready.
func (a *agent) withdrawNode() error {
	return errors.Join(a.options.getNetworkConfig().Remove(), a.disableOverridingConfigs(), a.options.setReadiness(false))
}
