package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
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
	// maxConcurrentSyncCount is the number of syncs that can share one commit of the file system.
	maxConcurrentSyncCount = 32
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

// Store is a timeline.Store with one file per segment. Only Sync syncs them, so that it rarely competes
// with allocations for the disk. Beyond its limits it deletes the oldest segments.
type Store struct {
	directory string
	limits    Limits
	// clock, measureFreeBytes and syncPath are replaced in tests.
	clock            clock
	measureFreeBytes func() (int64, error)
	syncPath         func(path string) error

	// writeMutex orders the changes of the directory, and guards expiredUntil.
	writeMutex sync.Mutex
	// expiredUntil is the start of the newest segment that was deleted for Limits.MaxMiB.
	expiredUntil timeline.Time

	generation atomic.Uint64

	// indexMutex is never held during I/O. A change of segments needs both mutexes.
	indexMutex sync.Mutex
	// segments is sorted by compareSegments.
	segments []timeline.Segment
}

// NewStore returns an empty store. Load adds the segments in dataDirectory.
func NewStore(dataDirectory string, limits Limits) *Store {
	s := &Store{
		directory: filepath.Join(dataDirectory, DirectoryName), limits: limits, clock: &systemClock{}, syncPath: syncPath,
		measureFreeBytes: func() (int64, error) {
			var status unix.Statfs_t
			err := unix.Statfs(dataDirectory, &status)
			return int64(status.Bavail) * status.Bsize, err
		},
	}
	// Most files are not synced, so each start may follow a loss.
	s.generation.Store(rand.Uint64())
	return s
}

// GetGeneration implements timeline.Store.
func (s *Store) GetGeneration() uint64 { return s.generation.Load() }

// Load implements timeline.Store. It ignores files with other names.
func (s *Store) Load() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.readDirectory(); err != nil {
		return err
	}
	_, err := s.deleteExpired(0)
	return err
}

// readDirectory replaces the index. It needs writeMutex.
func (s *Store) readDirectory() error {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var segments []timeline.Segment
	sizes := make(map[timeline.SegmentID]int64, len(entries))
	for _, entry := range entries {
		id, isSegment := parseFileName(entry.Name())
		if status, statErr := entry.Info(); isSegment && statErr == nil && status.Size() > 0 {
			segments, sizes[id] = append(segments, timeline.Segment{ID: id, Size: status.Size()}), status.Size()
		}
	}
	slices.SortFunc(segments, func(first, second timeline.Segment) int { return compareSegments(first, second.ID) })
	if slices.ContainsFunc(s.segments, func(known timeline.Segment) bool { return sizes[known.ID] < known.Size }) {
		s.generation.Add(1)
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.segments = segments
	return nil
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
	return s.readFile(id, offset, make([]byte, max(0, min(s.getSize(id)-offset, maxBytes))))
}

// ReadAll implements timeline.Store.
func (s *Store) ReadAll(id timeline.SegmentID, buffer []byte) ([]byte, error) {
	size := int(s.getSize(id))
	return s.readFile(id, 0, slices.Grow(buffer[:0], size)[:size])
}

// readFile returns the part of data that it has filled.
func (s *Store) readFile(id timeline.SegmentID, offset int64, data []byte) ([]byte, error) {
	if len(data) == 0 {
		return data, nil
	}
	count := 0
	file, err := os.Open(s.getPath(id))
	if err == nil {
		count, err = file.ReadAt(data, offset)
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = s.Load()
	}
	return data[:count], err
}

// Append implements timeline.Store. It trusts only the file's own size, because a backup may have been copied over it.
func (s *Store) Append(id timeline.SegmentID, offset int64, data []byte) (int64, error) {
	if s.limits.Retention == 0 {
		return 0, errors.New("the history is off")
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	size, err := s.measureSize(id)
	if err != nil {
		return 0, err
	}
	if offset != size || id.Start < s.computeOldestStart() {
		data = nil
	}
	oldestStart, err := s.deleteExpired(int64(len(data)))
	switch {
	case err != nil:
		return 0, err
	case id.Start < oldestStart:
		return timeline.ExpiredSize, nil
	case len(data) == 0:
		return size, nil
	}
	if err := s.checkFreeSpace(); err != nil {
		return 0, err
	}
	if err := s.appendToFile(id, data); err != nil {
		return 0, err
	}
	s.setSize(id, size+int64(len(data)))
	return s.measureSize(id)
}

// measureSize returns the size of a segment's file, and corrects the index if that differs. It needs writeMutex.
func (s *Store) measureSize(id timeline.SegmentID) (size int64, _ error) {
	if status, err := os.Stat(s.getPath(id)); err == nil {
		size = status.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if size != s.getSize(id) {
		return size, s.readDirectory()
	}
	return size, nil
}

// appendToFile does not create the data directory, whose deletion the daemon must notice.
func (s *Store) appendToFile(id timeline.SegmentID, data []byte) error {
	if s.getSize(id) == 0 {
		if err := os.Mkdir(s.directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	file, err := os.OpenFile(s.getPath(id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// Sync implements timeline.Store. It holds no mutex, so a slow disk delays no Append.
func (s *Store) Sync(ids []timeline.SegmentID) error {
	paths := []string{filepath.Dir(s.directory), s.directory}
	for _, id := range ids {
		paths = append(paths, s.getPath(id))
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSyncCount)
	for _, path := range paths {
		group.Go(func() error { return s.syncPath(path) })
	}
	return group.Wait()
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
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
