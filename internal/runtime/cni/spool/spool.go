// Package spool is the directory through which the CNI plugin passes releases
// to the daemon, one file per DEL.
//
// The plugin writes an entry and then notifies the daemon. The daemon removes
// the entry once the release is durable, and the plugin sends no ADD for an ID
// while it has an entry. A notification names no ID, so one that arrives late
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
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns"
)

const (
	// NotificationPath is the API path at which a POST makes the daemon apply the spool.
	// With an "id" and a "netns" in its body, the daemon applies that DEL instead.
	NotificationPath = "/v1/cni/releases"
	// InspectionPath is the API path at which a POST of a netns.Reference asks
	// whether the daemon can inspect that namespace.
	InspectionPath = "/v1/cni/inspections"
	// SpaceSearchPath is the API path at which a POST makes the daemon search its peers for free addresses.
	SpaceSearchPath = "/v1/cni/space-searches"
	entrySuffix     = ".release"
	// bootSuffix names the symbolic link, beside that of LocateDurable, whose target is Entry.Boot.
	bootSuffix = ".boot"
	// entryFormat holds the format version, the ID, and the namespace's inode and path.
	entryFormat = "v1 %q %d %q\n"
	// extensionFormat follows entryFormat, with the namespace's cookie, the uptime and the boot. Older releases omit and ignore it.
	extensionFormat = "%d %d %d\n"
)

// ErrMalformed means that a file is not a spool entry.
var ErrMalformed = errors.New("malformed spool entry")

// Entry is one pending release.
type Entry struct {
	ID string
	// Namespace is the DEL's. It has only a Path if it is gone, and is zero if the DEL names none.
	Namespace netns.Reference
	// Uptime is the result of ReadUptime during the DEL.
	Uptime time.Duration
	// Boot is set by WriteDurably. It is zero if the plugin or the daemon was of an older release.
	Boot uint64
}

// ReadUptime returns the time since the boot, which orders an entry and an allocation.
func ReadUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // It fails only for an unknown clock.
	return time.Duration(uptime.Nano())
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

// LinkDurable makes directory the result of LocateDurable, for entries of boot.
func LinkDurable(runtimeDirectory string, directory Spool, boot uint64) error {
	link := string(LocateDurable(runtimeDirectory))
	if err := renameio.Symlink(strconv.FormatUint(boot, 10), link+bootSuffix); err != nil {
		return err
	}
	return renameio.Symlink(string(directory), link)
}

// Write atomically adds entry, creating the directory if necessary. It replaces only
// an entry of the same ID and namespace. Calls for one ID must not overlap.
func (s Spool) Write(entry Entry) error {
	if err := os.MkdirAll(string(s), 0o700); err != nil {
		return err
	}
	return s.writeEntry(entry)
}

// WriteDurably is Write for an existing directory, and returns once the entry is on disk.
func (s Spool) WriteDurably(entry Entry) error {
	boot, _ := os.Readlink(string(s) + bootSuffix)
	entry.Boot, _ = strconv.ParseUint(boot, 10, 64)
	if err := s.writeEntry(entry); err != nil {
		return err
	}
	return s.Sync()
}

func (s Spool) writeEntry(entry Entry) error {
	content := fmt.Appendf(nil, entryFormat, entry.ID, entry.Namespace.Inode, entry.Namespace.Path)
	content = fmt.Appendf(content, extensionFormat, entry.Namespace.Cookie, entry.Uptime, entry.Boot)
	// A daemon of an older release reads only the first of these paths.
	path := s.GetEntryPath(entry.ID)
	if first, err := s.ReadEntry(path); err == nil && first.Namespace != entry.Namespace {
		path = s.getAdditionalPath(entry)
	}
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(string(s)))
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
	paths, err := s.listPathsWithPrefix(hashText(id))
	return err != nil || len(paths) > 0
}

// ListEntries returns the entries for id, without those that cannot be read.
func (s Spool) ListEntries(id string) (entries []Entry) {
	paths, _ := s.listPathsWithPrefix(hashText(id))
	for _, path := range paths {
		if entry, err := s.ReadEntry(path); err == nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

// Remove deletes the entries for id.
func (s Spool) Remove(id string) error {
	paths, err := s.listPathsWithPrefix(hashText(id))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// ListPaths returns the path of each entry. A missing directory has none.
func (s Spool) ListPaths() ([]string, error) { return s.listPathsWithPrefix("") }

func (s Spool) listPathsWithPrefix(prefix string) ([]string, error) {
	files, err := os.ReadDir(string(s))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var paths []string
	for _, file := range files {
		if strings.HasPrefix(file.Name(), prefix) && strings.HasSuffix(file.Name(), entrySuffix) {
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
	if _, extension, _ := strings.Cut(string(content), "\n"); err == nil && extension != "" {
		_, err = fmt.Sscanf(extension, extensionFormat, &entry.Namespace.Cookie, &entry.Uptime, &entry.Boot)
	}
	if err != nil || (s.GetEntryPath(entry.ID) != path && s.getAdditionalPath(entry) != path) {
		return Entry{}, fmt.Errorf("%w: %s", ErrMalformed, path)
	}
	return entry, nil
}

// GetEntryPath returns the path of the first entry for id. It hashes id, which may be longer than a file name.
func (s Spool) GetEntryPath(id string) string {
	return filepath.Join(string(s), hashText(id)+entrySuffix)
}

func (s Spool) getAdditionalPath(entry Entry) string {
	return filepath.Join(string(s), hashText(entry.ID)+"-"+hashText(fmt.Sprint(entry.Namespace.Inode, entry.Namespace.Cookie, entry.Namespace.Path))+entrySuffix)
}

func hashText(text string) string {
	hash := fnv.New128a()
	hash.Write([]byte(text))
	return hex.EncodeToString(hash.Sum(nil))
}
