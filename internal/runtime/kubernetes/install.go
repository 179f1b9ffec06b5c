package kubernetes

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ringlet/internal/api"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/nodefs"
)

var errLeft = errors.New("the host has left the cluster, so the daemon stays stopped; " +
	"to join as a new host, run `ringlet-kubernetes offline ringlet reset` in this pod")

func (o *options) getNetworkConfig() cniconfig.Config {
	return cniconfig.Config{Path: o.networkConfigFile, Contents: o.networkConfig, DataDirectory: o.dataDirectory}
}

func (o *options) getDataDiskPath() string {
	return filepath.Join(o.runtimeDirectory, "data-disk.json")
}

// installExecutables copies the plugins and the command from the image to the node.
func (o *options) installExecutables() error {
	err := nodefs.InstallExecutable(filepath.Join(o.executableDirectory, "ringlet"), o.commandDirectory)
	for _, name := range cniconfig.PluginNames {
		err = errors.Join(err, nodefs.InstallExecutable(filepath.Join(o.executableDirectory, name), o.pluginDirectory))
	}
	return err
}

// lacksPlugin reports whether another program has deleted a plugin that installExecutables copies.
func (o *options) lacksPlugin() bool {
	return o.pluginDirectory != "" && slices.ContainsFunc(cniconfig.PluginNames, func(name string) bool {
		return !nodefs.HasMarker(filepath.Join(o.pluginDirectory, name))
	})
}

func (a *agent) setReadiness(isReady bool) error {
	return nodefs.SetMarker(a.options.readyFile, isReady)
}

// disableOverridingConfigs keeps other allocators from serving pods.
func (a *agent) disableOverridingConfigs() error {
	config := a.options.getNetworkConfig()
	if a.options.needsImport && !config.WasInstalled() {
		return nil // Until the import has finished, the operator edits the previous allocator's file.
	}
	names, err := config.DisableOverridingFiles()
	if len(names) > 0 {
		a.Logger.Warn("disabled the network configurations that took precedence over Ringlet's; recreate the pods "+
			"that they attached before Ringlet was installed, since their addresses may be duplicates", "files", names)
	}
	// The first signal continues the work of an earlier agent.
	if (len(names) > 0 || !a.hasDisabledConfigs) && config.Path != "" && !a.options.mayHaveImportedPods() {
		wakeup.SendSignal(a.foreignSandboxSignal)
	}
	a.hasDisabledConfigs = true
	return err
}

// mayHaveImportedPods reports whether a pod of another allocator may have its address from this node's import.
func (o *options) mayHaveImportedPods() bool {
	if !o.needsImport {
		return false
	}
	entries, err := os.ReadDir(o.dataDirectory)
	return err != nil || slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), api.ImportMarkerPrefix) })
}

// withdrawNode makes the node and the pod unready, and logs cause.
func (a *agent) withdrawNode(cause error) {
	err := a.options.getNetworkConfig().Remove()
	a.LogWarning(errors.Join(cause, err, a.disableOverridingConfigs(), a.setReadiness(false)))
}

func (a *agent) withdrawDepartedNode() {
	a.pod.ProvidesFallback.Store(false)
	a.withdrawNode(errLeft)
}

// withdrawForeignNode does nothing unless the node belongs to another cluster than the recorded one.
func (a *agent) withdrawForeignNode() {
	if !a.record.isNodeForeign() {
		return
	}
	// No daemon has accepted a.settings.
	saved := a.options.readSettings()
	saved.ConflictingID = a.record.recordedID
	cause := fmt.Errorf("this node belongs to cluster %s, but the ConfigMap %s records %s, so it serves no pod; "+
		"correct the ConfigMap, or drain the node and run `ringlet-kubernetes offline ringlet reset` in this pod",
		a.record.joinedID, a.options.recordName, a.record.recordedID)
	a.withdrawNode(errors.Join(cause, a.options.writeSettings(saved)))
}
