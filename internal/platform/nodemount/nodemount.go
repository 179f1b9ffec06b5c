// Package nodemount detects that a pod's hostPath mount is no longer the directory that its path names on the node.
package nodemount

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	securejoin "github.com/cyphar/filepath-securejoin"
)

// Mount is a directory of the node that is mounted in a pod.
type Mount struct {
	PodPath, NodePath string
	// DiskPath is the node's mount point of the directory's filesystem.
	DiskPath string
}

// StatFunc is os.Stat for a path of the node.
type StatFunc func(path string) (os.FileInfo, error)

// IsMountPoint reports whether path is on another device than its parent.
func IsMountPoint(stat StatFunc, path string) bool {
	if path == filepath.Dir(path) {
		return true
	}
	own, ownErr := stat(path)
	parent, parentErr := stat(filepath.Dir(path))
	return ownErr == nil && parentErr == nil && own.Sys().(*syscall.Stat_t).Dev != parent.Sys().(*syscall.Stat_t).Dev
}

// IsStale reports whether m.NodePath has been deleted or replaced.
func (m Mount) IsStale(stat StatFunc) bool {
	// The next boot mounts the disk again, and would hide what was written below its mount point.
	if !IsMountPoint(stat, m.DiskPath) {
		return false
	}
	onNode, err := stat(m.NodePath)
	inPod, _ := os.Stat(m.PodPath)
	// Another error, as of a failing disk, is the store's to handle.
	return errors.Is(err, os.ErrNotExist) || (err == nil && !os.SameFile(onNode, inPod))
}

// StatInNodeRoot is a StatFunc that resolves symbolic links within the root directory of process 1.
func StatInNodeRoot(path string) (os.FileInfo, error) {
	resolved, err := securejoin.SecureJoin("/proc/1/root", path)
	if err != nil {
		return nil, err
	}
	return os.Stat(resolved)
}
