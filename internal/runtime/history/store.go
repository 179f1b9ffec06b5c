package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/protocol/timeline"
)

const (
	// DirectoryName is the store's directory inside the data directory.
	DirectoryName = "history"
	// minFreeBytes is the part of the file system that the history leaves to the daemon's state.
	minFreeBytes = 128 << 20
	// minStoreMiB has room for the current segments of three hosts.
	minStoreMiB, maxStoreMiB = 8, 1 << 14
	// fileNameFormat holds a segment's start, node and site hash.
	fileNameFormat = "%d-%016x-%08x.v1"
)

// Limits bound a Store.
type Limits struct {
	// Retention is how long events are kept. Zero turns the history off.
	Retention time.Duration
	MaxMiB    int64
}

// Validate names the daemon's flags.
func (l Limits) Validate() error {
	switch {
	case l.Retention < 0:
		return fmt.Errorf("--history-retention %s is negative", l.Retention)
	case l.Retention > 0 && (l.MaxMiB < minStoreMiB || l.MaxMiB > maxStoreMiB):
		return fmt.Errorf("--history-max-mib %d is not between %d and %d", l.MaxMiB, minStoreMiB, maxStoreMiB)
	default:
		return nil
	}
}

// DefaultLimits hold three copies of the history of about 15,000 starts a day.
var DefaultLimits = Limits{Retention: 30 * 24 * time.Hour, MaxMiB: 256}

// Store is a timeline.Store with one file per segment. It never syncs them, so that it does not compete
// with allocations for the disk. Beyond its limits it deletes the oldest segments.
type Store struct {
	directory string
	limits    Limits
	// measureFreeBytes is replaced in tests.
	measureFreeBytes func() (int64, error)

	// writeMutex orders the changes of the directory, and guards expiredUntil.
	writeMutex sync.Mutex
	// expiredUntil is the start of the newest segment that was deleted for Limits.MaxMiB.
	expiredUntil timeline.Time

	// indexMutex is never held during I/O. A change of segments needs both mutexes.
	indexMutex sync.Mutex
	// segments is sorted by compareSegments.
	segments []timeline.Segment
}

// NewStore returns an empty store. Load adds the segments in dataDirectory.
func NewStore(dataDirectory string, limits Limits) *Store {
	return &Store{
		directory: filepath.Join(dataDirectory, DirectoryName), limits: limits,
		measureFreeBytes: func() (int64, error) {
			var status unix.Statfs_t
			err := unix.Statfs(dataDirectory, &status)
			return int64(status.Bavail) * status.Bsize, err
		},
	}
}

// Load reads the list of files, and ignores those with other names.
func (s *Store) Load() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	entries, err := os.ReadDir(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		id, isSegment := parseFileName(entry.Name())
		if status, statErr := entry.Info(); isSegment && statErr == nil {
			s.setSize(id, status.Size())
		}
	}
	return errors.Join(err, s.deleteExpired(0))
}

func formatFileName(id timeline.SegmentID) string {
	return fmt.Sprintf(fileNameFormat, id.Start, uint64(id.Source.Node), id.Source.SiteHash)
}

func parseFileName(name string) (id timeline.SegmentID, isSegment bool) {
	_, err := fmt.Sscanf(name, fileNameFormat, &id.Start, &id.Source.Node, &id.Source.SiteHash)
	return id, err == nil && formatFileName(id) == name
}

func (s *Store) getPath(id timeline.SegmentID) string {
	return filepath.Join(s.directory, formatFileName(id))
}

func compareSegments(segment timeline.Segment, id timeline.SegmentID) int {
	return cmp.Or(cmp.Compare(id.Start, segment.ID.Start),
		cmp.Compare(segment.ID.Source.Node, id.Source.Node), cmp.Compare(segment.ID.Source.SiteHash, id.Source.SiteHash))
}

// List implements timeline.Store.
func (s *Store) List() []timeline.Segment {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	return slices.Clone(s.segments)
}

// setSize removes the segment from the index if size is zero.
func (s *Store) setSize(id timeline.SegmentID, size int64) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	index, found := slices.BinarySearchFunc(s.segments, id, compareSegments)
	if found {
		s.segments = slices.Delete(s.segments, index, index+1)
	}
	if size > 0 {
		s.segments = slices.Insert(s.segments, index, timeline.Segment{ID: id, Size: size})
	}
}

func (s *Store) getSize(id timeline.SegmentID) int64 {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if index, found := slices.BinarySearchFunc(s.segments, id, compareSegments); found {
		return s.segments[index].Size
	}
	return 0
}

// Read implements timeline.Store.
func (s *Store) Read(id timeline.SegmentID, offset, maxBytes int64) ([]byte, error) {
	data := make([]byte, max(0, min(s.getSize(id)-offset, maxBytes)))
	if len(data) == 0 {
		return nil, nil
	}
	file, err := os.Open(s.getPath(id))
	if err != nil {
		return nil, err
	}
	count, err := io.ReadFull(io.NewSectionReader(file, offset, int64(len(data))), data)
	return data[:count], errors.Join(err, file.Close())
}

// Append implements timeline.Store.
func (s *Store) Append(id timeline.SegmentID, offset int64, data []byte) (int64, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !s.isExpired(id) {
		if err := s.deleteExpired(int64(len(data))); err != nil {
			return 0, err
		}
	}
	size := s.getSize(id)
	switch {
	case s.isExpired(id):
		return timeline.ExpiredSize, nil
	case offset != size || len(data) == 0:
		return size, nil
	}
	if err := s.writeFile(id, offset, data); err != nil {
		return 0, err
	}
	s.setSize(id, size+int64(len(data)))
	return size + int64(len(data)), nil
}

// writeFile does not create the data directory, whose deletion the daemon must notice.
func (s *Store) writeFile(id timeline.SegmentID, offset int64, data []byte) error {
	flags := os.O_WRONLY
	if offset == 0 {
		flags |= os.O_CREATE
		if err := os.Mkdir(s.directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	file, err := os.OpenFile(s.getPath(id), flags, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		s.setSize(id, 0)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}

// Delete implements timeline.Store.
func (s *Store) Delete(id timeline.SegmentID) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.deleteFile(id)
}

func (s *Store) deleteFile(id timeline.SegmentID) error {
	if err := os.Remove(s.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.setSize(id, 0)
	return nil
}

func (s *Store) isExpired(id timeline.SegmentID) bool {
	oldestStart := timeline.ConvertTime(time.Now().Add(-s.limits.Retention).Add(-timeline.MaxSegmentAge))
	return s.limits.Retention == 0 || id.Start < oldestStart || id.Start <= s.expiredUntil
}

// deleteExpired makes room for addedBytes. A full disk deletes nothing, because the history is then
// rarely the cause, but it stops all writes.
func (s *Store) deleteExpired(addedBytes int64) error {
	totalBytes := addedBytes
	for _, segment := range s.segments {
		totalBytes += segment.Size
	}
	for len(s.segments) > 0 {
		oldest := s.segments[len(s.segments)-1]
		if totalBytes > s.limits.MaxMiB<<20 {
			s.expiredUntil = max(s.expiredUntil, oldest.ID.Start)
		} else if !s.isExpired(oldest.ID) {
			break
		}
		if err := s.deleteFile(oldest.ID); err != nil {
			return err
		}
		totalBytes -= oldest.Size
	}
	if addedBytes == 0 {
		return nil
	}
	freeBytes, err := s.measureFreeBytes()
	if err == nil && freeBytes < minFreeBytes {
		return fmt.Errorf("the file system of %s has %d free bytes; the history leaves %d to the state",
			s.directory, freeBytes, minFreeBytes)
	}
	return err
}
