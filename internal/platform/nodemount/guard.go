package nodemount

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"ringlet/internal/platform/storage/filesystem"
)

// guardVariable passes the Mount of the data directory from the Kubernetes agent to the daemon.
const guardVariable = "RINGLET_NODE_MOUNT"

// FormatVariable returns the environment variable that makes NewFileSystem guard m.
func (m Mount) FormatVariable() string {
	encoded, _ := json.Marshal(m) // Strings always encode.
	return guardVariable + "=" + string(encoded)
}

// NewFileSystem returns the store's file system. If this process has the variable of
// FormatVariable, commits fail while that mount is stale, since the next boot would not read them.
func NewFileSystem() (filesystem.FileSystem, error) {
	encoded := os.Getenv(guardVariable)
	if encoded == "" {
		return filesystem.OS{}, nil
	}
	var guarded guardedFileSystem
	if err := json.Unmarshal([]byte(encoded), &guarded.mount); err != nil {
		return nil, fmt.Errorf("%s: %w", guardVariable, err)
	}
	return guarded, nil
}

type guardedFileSystem struct {
	filesystem.OS
	mount Mount
}

// ReadFileID is how each commit verifies that the state file is in the data directory.
func (f guardedFileSystem) ReadFileID(path string) (filesystem.FileID, error) {
	if (path == f.mount.PodPath || filepath.Dir(path) == f.mount.PodPath) && f.mount.IsStale(StatInNodeRoot) {
		return filesystem.FileID{}, fmt.Errorf("the node's directory %s was deleted or replaced, and the pod has not mounted it again yet", f.mount.NodePath)
	}
	return f.OS.ReadFileID(path)
}

// FindMountPoint returns the node's mount point for the data directory. In the pod, that directory
// is always a mount point, so the location record would not show that the node's disk is missing.
func (f guardedFileSystem) FindMountPoint(path string) (string, error) {
	if path == f.mount.PodPath {
		return f.mount.DiskPath, nil
	}
	return f.OS.FindMountPoint(path)
}
