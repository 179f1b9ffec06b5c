package netns

import (
	"errors"
	"io/fs"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// standardDirectories are where the runtimes mount namespaces, as the caller and PID 1 see them.
var standardDirectories = []string{"/run/netns", "/run/docker/netns", "/proc/1/root/run/netns", "/proc/1/root/run/docker/netns"}

// visitMountDirectories visits the namespaces that are mounted in a standard directory, or beside one of
// the index or of releases. Unlike a mount table, a directory is read without the kernel's lock on all mounts.
func (s *Scanner) visitMountDirectories(releases []Release, visit visitFunc) error {
	directories := map[string]bool{}
	for _, directory := range standardDirectories {
		directories[directory] = true
	}
	addDirectory := func(reference Reference) {
		if path.IsAbs(reference.Path) && !strings.HasSuffix(reference.Path, "/ns/net") {
			directories[path.Dir(reference.Path)] = true
		}
	}
	for _, release := range releases {
		addDirectory(release.Namespace)
	}
	s.mutex.Lock()
	// This removes the ended namespaces, whose inodes new ones may have.
	err := s.index.applyEvents()
	for _, entry := range s.index.byInode {
		addDirectory(entry.Reference)
	}
	s.mutex.Unlock()
	var own unix.Stat_t
	err = errors.Join(err, unix.Stat(currentThreadPath, &own))
	for directory := range directories {
		err = errors.Join(err, visitDirectory(directory, own.Dev, visit))
	}
	return err
}

// visitDirectory visits the files of directory that are on namespaceDevice.
func visitDirectory(directory string, namespaceDevice uint64, visit visitFunc) error {
	names, err := listDirectory(directory)
	// The search of the processes reports a lack of privileges.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	for _, name := range names {
		var status unix.Stat_t
		if unix.Stat(directory+"/"+name, &status) != nil || status.Dev != namespaceDevice {
			continue
		}
		// EINVAL means another type of namespace.
		if err := visit(directory+"/"+name, status.Ino); err != nil && !errors.Is(err, ErrNotVisible) && !errors.Is(err, unix.EINVAL) {
			return err
		}
	}
	return nil
}
