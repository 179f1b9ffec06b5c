package kubernetes

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
)

const defaultNetworkConfigName = "10-ringlet.conflist"

// installedNetworkConfig is the file that an agent wrote last. The runtime uses the first
// file by name, so one that an earlier cni.configFile has left could override the current one.
type installedNetworkConfig struct {
	Path     string `json:"path"`
	Contents string `json:"contents"`
}

func hasNetworkConfigExtension(path string) bool {
	return slices.Contains([]string{".conflist", ".conf", ".json"}, filepath.Ext(path))
}

func (o *options) getInstalledConfigPath() string {
	return filepath.Join(o.dataDirectory, "kubernetes-network.json")
}

// findObsoleteNetworkConfig returns the path of an unedited file that an agent has written under another name, or "".
func (o *options) findObsoleteNetworkConfig() string {
	var installed installedNetworkConfig
	if record, err := os.ReadFile(o.getInstalledConfigPath()); err != nil || json.Unmarshal(record, &installed) != nil {
		// Earlier releases kept no record, but their default name identifies their file.
		installed.Path = filepath.Join(filepath.Dir(o.networkConfigFile), defaultNetworkConfigName)
	}
	current, err := os.ReadFile(installed.Path)
	if err != nil || installed.Path == o.networkConfigFile || (installed.Contents != "" && installed.Contents != string(current)) {
		return ""
	}
	return installed.Path
}

// hasOtherNetworkConfig reports whether writeNetworkConfig would replace a file.
func (o *options) hasOtherNetworkConfig() bool {
	current, err := os.ReadFile(o.networkConfigFile)
	return (err == nil && string(current) != o.networkConfig) || (o.networkConfigFile != "" && o.findObsoleteNetworkConfig() != "")
}

// writeNetworkConfig makes the container runtime report the node's network as ready.
func (o *options) writeNetworkConfig() error {
	if o.networkConfigFile != "" {
		if err := updateFile(o.networkConfigFile, []byte(o.networkConfig), 0o644); err != nil {
			return err
		}
	}
	obsolete := o.findObsoleteNetworkConfig()
	if obsolete == "" {
		return nil
	}
	// With an empty cni.configFile, the obsolete file serves until the user's own exists.
	entries, err := os.ReadDir(filepath.Dir(obsolete))
	if slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return entry.Name() != filepath.Base(obsolete) && hasNetworkConfigExtension(entry.Name())
	}) {
		return os.Remove(obsolete)
	}
	return err
}

// recordNetworkConfig follows a successful writeNetworkConfig.
func (o *options) recordNetworkConfig() error {
	if o.networkConfigFile == "" {
		return nil
	}
	record, _ := json.Marshal(installedNetworkConfig{o.networkConfigFile, o.networkConfig}) // Strings always encode.
	return updateFile(o.getInstalledConfigPath(), record, 0o600)
}

// removeNetworkConfig makes the node unready, so that it gets no more pods.
func (o *options) removeNetworkConfig() error {
	return errors.Join(os.RemoveAll(o.networkConfigFile), os.RemoveAll(o.findObsoleteNetworkConfig()))
}

// updateFile atomically replaces the file at path, unless it has contents.
func updateFile(path string, contents []byte, mode os.FileMode) error {
	if current, _ := os.ReadFile(path); slices.Equal(current, contents) {
		return nil
	}
	return renameio.WriteFile(path, contents, mode, renameio.WithTempDir(filepath.Dir(path)))
}
