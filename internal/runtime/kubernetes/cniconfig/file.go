// Package cniconfig validates the chart's CNI network configuration, installs it on the node, and ensures that the
// container runtime selects it.
package cniconfig

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"ringlet/internal/runtime/kubernetes/nodefs"
)

// Config is the network configuration of one pod of the chart.
type Config struct {
	// Path is the file that receives Contents, or "" if the operator provides the network configuration.
	Path, Contents string
	// DataDirectory holds the installedFile.
	DataDirectory string
}

// installedFile is the file that an agent wrote last. Under an earlier Path, it could override the current file.
type installedFile struct {
	Path     string `json:"path"`
	Contents string `json:"contents"`
}

func hasConfigExtension(path string) bool {
	return slices.Contains([]string{".conflist", ".conf", ".json"}, filepath.Ext(path))
}

func (c Config) getRecordPath() string {
	return filepath.Join(c.DataDirectory, "kubernetes-network.json")
}

// findObsoleteFile returns the path of an unedited file that an agent has written under another name, or "".
func (c Config) findObsoleteFile() string {
	installed := nodefs.LoadJSON[installedFile](c.getRecordPath())
	current, err := os.ReadFile(installed.Path)
	if err != nil || installed.Path == c.Path || installed.Contents != string(current) {
		return ""
	}
	return installed.Path
}

// ReplacesOtherFile reports whether Install would replace a network configuration that differs from c.
func (c Config) ReplacesOtherFile() bool {
	current, err := os.ReadFile(c.Path)
	return (err == nil && string(current) != c.formatFile()) || (c.Path != "" && c.findObsoleteFile() != "")
}

// Install makes the container runtime report the node's network as ready.
func (c Config) Install() error {
	if c.Path != "" {
		if err := nodefs.UpdateFile(c.Path, []byte(c.formatFile()), 0o644); err != nil {
			return err
		}
	}
	obsolete := c.findObsoleteFile()
	if obsolete == "" {
		return nil
	}
	// With an empty Path, the obsolete file serves until the operator's own exists.
	entries, err := os.ReadDir(filepath.Dir(obsolete))
	if slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return entry.Name() != filepath.Base(obsolete) && hasConfigExtension(entry.Name())
	}) {
		return os.Remove(obsolete)
	}
	return err
}

// RecordInstallation follows a successful Install.
func (c Config) RecordInstallation() error {
	if c.Path == "" {
		return nil
	}
	return nodefs.SaveJSON(c.getRecordPath(), installedFile{c.Path, c.formatFile()})
}

// WasInstalled reports whether an agent has ever called RecordInstallation on this node.
func (c Config) WasInstalled() bool {
	return nodefs.LoadJSON[installedFile](c.getRecordPath()).Path != ""
}

// Remove makes the node unready, so that it gets no more pods.
func (c Config) Remove() error {
	return errors.Join(os.RemoveAll(c.Path), os.RemoveAll(c.findObsoleteFile()))
}
