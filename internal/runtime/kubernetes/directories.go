package kubernetes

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

// nodeDirectories keeps the pod's hostPath mounts on the directories that their paths name on
// the node. By itself a mount stays on its directory even after that is deleted or replaced.
type nodeDirectories struct {
	mounts   []*directoryMount
	wasStale bool
	// calls is served by a thread in the node's mount namespace.
	calls chan func()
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

// openNodeDirectories follows the mounts of o.nodePaths. It skips one that differs from the
// start, because the kubelet may resolve paths in another mount namespace than process 1.
// A link to the data directory that both see excludes that: its disk was mounted while the container started.
func (o *options) openNodeDirectories() (*nodeDirectories, error) {
	d := &nodeDirectories{calls: make(chan func())}
	if len(o.nodePaths) == 0 {
		return d, nil
	}
	hasDataParent, err := o.mountDataParent()
	if err == nil {
		err = d.startNodeThread()
	}
	if err != nil {
		return d, fmt.Errorf("follow the node's directories: %w", err)
	}
	for podPath, nodePath := range o.nodePaths {
		info, err := os.Stat(podPath)
		if err != nil || (hasDataParent && podPath == o.dataDirectory) {
			continue
		}
		mount := &directoryMount{Mount: nodemount.Mount{PodPath: podPath, NodePath: nodePath}, mode: info.Mode().Perm()}
		if d.runOnNode(mount.locateDisk) == nil && (!d.isStale(mount) || (podPath == o.dataDirectory && d.hasSameEntry(nodePath, o.getDataEntryPath()))) {
			mount.isVisibleToDaemon = !mount.IsStale(nodemount.StatInNodeRoot)
			d.mounts = append(d.mounts, mount)
		}
	}
	return d, nil
}

// getDataEntryPath names the node's data directory, or its symbolic link, in the mount of its parent.
func (o *options) getDataEntryPath() string {
	return filepath.Join(o.dataParentDirectory, filepath.Base(o.dataDirectory))
}

// hasSameEntry reports whether nodePath and podPath are one file, without following a symbolic link.
func (d *nodeDirectories) hasSameEntry(nodePath, podPath string) bool {
	var onNode os.FileInfo
	err := d.runOnNode(func() (err error) {
		onNode, err = os.Lstat(nodePath)
		return err
	})
	inPod, _ := os.Lstat(podPath)
	return err == nil && os.SameFile(onNode, inPod)
}

// mountDataParent covers the parent of the data directory with the node's. The daemon then sees a change
// of that directory itself, before it acknowledges anything. A symbolic link would dangle in the pod, so it keeps its mount.
func (o *options) mountDataParent() (isMounted bool, _ error) {
	if entry, err := os.Lstat(o.getDataEntryPath()); o.dataParentDirectory == "" || (err == nil && entry.Mode()&os.ModeSymlink != 0) {
		return false, nil
	}
	covered, err := os.Open(o.dataDirectory)
	if err != nil {
		return false, err
	}
	defer covered.Close()
	if err := unix.Mount(o.dataParentDirectory, filepath.Dir(o.dataDirectory), "", unix.MS_MOVE, ""); err != nil {
		return false, os.NewSyscallError("mount", err)
	}
	// The covered mount would keep a failed filesystem alive after the node has unmounted it. A failure has no other effect.
	_ = unix.Unmount(fmt.Sprintf("/proc/self/fd/%d", covered.Fd()), unix.MNT_DETACH)
	return true, nil
}

func (d *nodeDirectories) startNodeThread() error {
	namespace, err := os.Open("/proc/1/ns/mnt")
	if err != nil {
		return err
	}
	defer namespace.Close()
	go func() {
		// The thread stays locked, so it ends with this goroutine.
		runtime.LockOSThread()
		for call := range d.calls {
			call()
		}
	}()
	return d.runOnNode(func() error {
		return errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS))
	})
}

// Close ends the thread.
func (d *nodeDirectories) Close() { close(d.calls) }

func (d *nodeDirectories) runOnNode(call func() error) error {
	result := make(chan error)
	d.calls <- func() { result <- call() }
	return <-result
}

func (d *nodeDirectories) isStale(mount *directoryMount) bool {
	return mount.IsStale(func(path string) (info os.FileInfo, err error) {
		err = d.runOnNode(func() (err error) {
			info, err = os.Stat(path)
			return err
		})
		return info, err
	})
}

// findMount returns nil unless d follows the mount at podPath.
func (d *nodeDirectories) findMount(podPath string) *directoryMount {
	for _, mount := range d.mounts {
		if mount.PodPath == podPath {
			return mount
		}
	}
	return nil
}

// hasStaleMount stays true until replaceStaleMounts.
func (d *nodeDirectories) hasStaleMount() bool {
	d.wasStale = d.wasStale || slices.ContainsFunc(d.mounts, d.isStale)
	return d.wasStale
}

// replaceStaleMounts also creates the missing directories. No daemon of this pod may run meanwhile.
func (d *nodeDirectories) replaceStaleMounts() error {
	d.wasStale = false
	for _, mount := range d.mounts {
		if !d.isStale(mount) {
			continue
		}
		if err := d.replaceMount(mount); err != nil {
			return fmt.Errorf("mount the node's directory %s again: %w", mount.NodePath, err)
		}
		mount.isVisibleToDaemon = mount.isVisibleToDaemon || !mount.IsStale(nodemount.StatInNodeRoot)
	}
	return nil
}

func (d *nodeDirectories) replaceMount(mount *directoryMount) error {
	var tree int
	err := d.runOnNode(func() (err error) {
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
