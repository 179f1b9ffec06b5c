// Package spool is the directory through which the CNI plugin passes releases
// to the daemon, one file per allocation ID.
//
// The plugin writes an entry and then notifies the daemon. The daemon removes
// the entry once the release is durable, and the plugin sends no ADD for an ID
// while its entry exists. A notification names no ID, so one that arrives late
// cannot release a later allocation.
package spool

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"ringlet/internal/platform/netns"
)

const (
	// NotificationPath is the API path at which a POST makes the daemon apply the spool.
	NotificationPath = "/v1/cni/releases"
	// InspectionPath is the API path at which a POST of a netns.Reference asks
	// whether the daemon can inspect that namespace.
	InspectionPath = "/v1/cni/inspections"
	entrySuffix    = ".release"
	// entryFormat holds the format version, the ID, and the namespace's inode and path.
	entryFormat = "v1 %q %d %q\n"
)

// ErrMalformed means that a file is not a spool entry.
var ErrMalformed = errors.New("malformed spool entry")

// Entry is one pending release.
type Entry struct {
	ID string
	// Namespace may still have the address on an interface. It is zero if the
	// container's namespace is gone.
	Namespace netns.Reference
}

// Spool is the path of a spool directory.
type Spool string

// Locate returns the spool of the daemon that uses runtimeDirectory.
func Locate(runtimeDirectory string) Spool {
	return Spool(filepath.Join(runtimeDirectory, "releases"))
}

// LocateDurable returns the spool that survives a reboot. Its path is a symbolic
// link into the data directory, created by the daemon.
func LocateDurable(runtimeDirectory string) Spool {
	return Spool(filepath.Join(runtimeDirectory, "durable-releases"))
}

// Write atomically creates or replaces the entry for entry.ID, creating the
// directory if necessary.
func (s Spool) Write(entry Entry) error {
	if err := os.MkdirAll(string(s), 0o700); err != nil {
		return err
	}
	return s.writeEntry(entry)
}

// WriteDurably is Write for an existing directory, and returns once the entry is on disk.
func (s Spool) WriteDurably(entry Entry) error {
	if err := s.writeEntry(entry); err != nil {
		return err
	}
	return s.Sync()
}

func (s Spool) writeEntry(entry Entry) error {
	content := fmt.Appendf(nil, entryFormat, entry.ID, entry.Namespace.Inode, entry.Namespace.Path)
	return renameio.WriteFile(s.GetEntryPath(entry.ID), content, 0o600, renameio.WithTempDir(string(s)))
}

// Sync makes earlier additions and removals durable.
func (s Spool) Sync() error {
	directory, err := os.Open(string(s))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Contains reports whether an entry for id may exist.
func (s Spool) Contains(id string) bool {
	_, err := os.Lstat(s.GetEntryPath(id))
	return !errors.Is(err, fs.ErrNotExist)
}

// Remove deletes the entry for id, if there is one.
func (s Spool) Remove(id string) error { return os.RemoveAll(s.GetEntryPath(id)) }

// ListPaths returns the path of each entry. A missing directory has none.
func (s Spool) ListPaths() ([]string, error) {
	files, err := os.ReadDir(string(s))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var paths []string
	for _, file := range files {
		if strings.HasSuffix(file.Name(), entrySuffix) {
			paths = append(paths, filepath.Join(string(s), file.Name()))
		}
	}
	return paths, nil
}

// ReadEntry returns the entry at path. The file name is the checksum of the ID,
// so a corrupted entry cannot release another allocation.
func (s Spool) ReadEntry(path string) (Entry, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Entry{}, err
	}
	var entry Entry
	_, err = fmt.Sscanf(string(content), entryFormat, &entry.ID, &entry.Namespace.Inode, &entry.Namespace.Path)
	if err != nil || s.GetEntryPath(entry.ID) != path {
		return Entry{}, fmt.Errorf("%w: %s", ErrMalformed, path)
	}
	return entry, nil
}

// GetEntryPath returns the path of the entry for id. It hashes id, which may be longer than a file name.
func (s Spool) GetEntryPath(id string) string {
	hash := fnv.New128a()
	hash.Write([]byte(id))
	return filepath.Join(string(s), hex.EncodeToString(hash.Sum(nil))+entrySuffix)
}
