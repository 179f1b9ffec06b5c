package nodefs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/nodemount"
)

// Mounts keeps the pod's hostPath mounts on the directories that their paths name on
// the node. By itself a mount stays on its directory even after that is deleted or replaced.
type Mounts struct {
	layout Layout
	mounts []*directoryMount
	// calls is served by a thread in the node's mount namespace.
	calls chan func()
}

// Layout describes a pod's hostPath mounts.
type Layout struct {
	// NodePaths maps the paths of the mounts to the node's directories.
	NodePaths map[string]string
	// DataParentDirectory is the mount of the node's parent of DataDirectory, or "".
	DataDirectory, DataParentDirectory string
}

type directoryMount struct {
	nodemount.Mount
	mode os.FileMode
	// targetPath is NodePath without symbolic links.
	targetPath string
	// isVisibleToDaemon means that nodemount.StatInNodeRoot resolves NodePath as the node does.
	isVisibleToDaemon bool
}

// locateDisk runs on the node.
func (m *directoryMount) locateDisk() (err error) {
	if m.targetPath, err = filepath.EvalSymlinks(m.NodePath); err != nil {
		return err
	}
	for m.DiskPath = m.targetPath; !nodemount.IsMountPoint(os.Stat, m.DiskPath); {
		m.DiskPath = filepath.Dir(m.DiskPath)
	}
	return nil
}

// OpenMounts follows the mounts of layout, and returns usable Mounts even with an error. It skips a mount that is stale
// from the start, because the kubelet may resolve paths in another mount namespace than process 1. A link to the data
// directory that both see excludes that: its disk was mounted while the container started.
func OpenMounts(layout Layout) (*Mounts, error) {
	m := &Mounts{layout: layout, calls: make(chan func())}
	if len(layout.NodePaths) == 0 {
		return m, nil
	}
	hasDataParent, err := layout.mountDataParent()
	if err == nil {
		err = m.startNodeThread()
	}
	if err != nil {
		return m, fmt.Errorf("follow the node's directories: %w", err)
	}
	for podPath, nodePath := range layout.NodePaths {
		info, err := os.Stat(podPath)
		isData := podPath == layout.DataDirectory
		if err != nil || (hasDataParent && isData) {
			continue
		}
		mount := &directoryMount{Mount: nodemount.Mount{PodPath: podPath, NodePath: nodePath}, mode: info.Mode().Perm()}
		err = m.runOnNode(mount.locateDisk)
		if err == nil && (!m.isStale(mount) || (isData && m.hasSameEntry(nodePath, layout.getDataEntryPath()))) {
			mount.isVisibleToDaemon = !mount.IsStale(nodemount.StatInNodeRoot)
			m.mounts = append(m.mounts, mount)
		}
	}
	return m, nil
}

// getDataEntryPath names the node's data directory, or its symbolic link, in the mount of its parent.
func (l Layout) getDataEntryPath() string {
	return filepath.Join(l.DataParentDirectory, filepath.Base(l.DataDirectory))
}

// hasSameEntry reports whether nodePath and podPath are one file, without following a symbolic link.
func (m *Mounts) hasSameEntry(nodePath, podPath string) bool {
	var onNode os.FileInfo
	err := m.runOnNode(func() (err error) {
		onNode, err = os.Lstat(nodePath)
		return err
	})
	inPod, _ := os.Lstat(podPath)
	return err == nil && os.SameFile(onNode, inPod)
}

// mountDataParent covers the parent of the data directory with the node's. The daemon then sees a change of that
// directory before it acknowledges anything. A symbolic link would dangle in the pod, so it keeps its mount.
func (l Layout) mountDataParent() (isMounted bool, _ error) {
	entry, err := os.Lstat(l.getDataEntryPath())
	if l.DataParentDirectory == "" || (err == nil && entry.Mode()&os.ModeSymlink != 0) {
		return false, nil
	}
	covered, err := os.Open(l.DataDirectory)
	if err != nil {
		return false, err
	}
	defer covered.Close()
	if err := unix.Mount(l.DataParentDirectory, filepath.Dir(l.DataDirectory), "", unix.MS_MOVE, ""); err != nil {
		return false, os.NewSyscallError("mount", err)
	}
	// The covered mount would keep a failed filesystem alive after the node has unmounted it.
	_ = unix.Unmount(fmt.Sprintf("/proc/self/fd/%d", covered.Fd()), unix.MNT_DETACH)
	return true, nil
}

func (m *Mounts) startNodeThread() error {
	namespace, err := os.Open("/proc/1/ns/mnt")
	if err != nil {
		return err
	}
	defer namespace.Close()
	go func() {
		// The thread stays locked, so it ends with this goroutine.
		runtime.LockOSThread()
		for call := range m.calls {
			call()
		}
	}()
	return m.runOnNode(func() error {
		return errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS))
	})
}

// Close ends the thread.
func (m *Mounts) Close() { close(m.calls) }

func (m *Mounts) runOnNode(call func() error) error {
	result := make(chan error)
	m.calls <- func() { result <- call() }
	return <-result
}

func (m *Mounts) isStale(mount *directoryMount) bool {
	return mount.IsStale(func(path string) (info os.FileInfo, err error) {
		err = m.runOnNode(func() (err error) {
			info, err = os.Stat(path)
			return err
		})
		return info, err
	})
}

// findMount returns nil unless m follows the mount at podPath.
func (m *Mounts) findMount(podPath string) *directoryMount {
	for _, mount := range m.mounts {
		if mount.PodPath == podPath {
			return mount
		}
	}
	return nil
}

// Locate returns the directory of the mount at podPath as the calls of run see it. Only on the node
// does a symbolic link resolve, and does a dynamically linked program have its libraries.
func (m *Mounts) Locate(podPath string) (directory string, run func(call func() error) error) {
	if mount := m.findMount(podPath); mount != nil {
		return mount.NodePath, m.runOnNode
	}
	return podPath, func(call func() error) error { return call() }
}

// HasStaleMount reports whether a directory of the node was deleted or replaced.
func (m *Mounts) HasStaleMount() bool { return slices.ContainsFunc(m.mounts, m.isStale) }

// ReplaceStaleMounts also creates the missing directories. No daemon of this pod may run meanwhile.
func (m *Mounts) ReplaceStaleMounts() error {
	for _, mount := range m.mounts {
		if !m.isStale(mount) {
			continue
		}
		if err := m.replaceMount(mount); err != nil {
			return fmt.Errorf("mount the node's directory %s again: %w", mount.NodePath, err)
		}
		mount.isVisibleToDaemon = mount.isVisibleToDaemon || !mount.IsStale(nodemount.StatInNodeRoot)
	}
	return nil
}

func (m *Mounts) replaceMount(mount *directoryMount) error {
	var tree int
	err := m.runOnNode(func() (err error) {
		if _, err := os.Stat(mount.NodePath); err != nil {
			_ = os.MkdirAll(mount.targetPath, mount.mode) // locateDisk reports a failure.
		}
		if err = mount.locateDisk(); err == nil {
			tree, err = unix.OpenTree(unix.AT_FDCWD, mount.NodePath, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		}
		return err
	})
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(tree) }()
	if err := unix.Unmount(mount.PodPath, unix.MNT_DETACH); err != nil {
		return err
	}
	if err := unix.MoveMount(tree, "", unix.AT_FDCWD, mount.PodPath, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return err
	}
	return unix.Mount("", mount.PodPath, "", unix.MS_PRIVATE, "")
}
