package storage

import (
	"fmt"
	"math/rand/v2"

	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// defaultPaddingSize is the zero-filled space of a new state file.
// Frames overwrite zeros that are already durable, so fdatasync has no metadata
// to commit. See journal/write-ahead-log.md.
const defaultPaddingSize = 128 << 10

// zeroChunk is the source of all padding. It is never written, so it is not resident.
var zeroChunk [64 << 10]byte

// logFile is a state file in the data directory.
type logFile struct {
	*frameFile
	// changes is frameFile.file.
	changes     *changeDetector
	snapshotEnd int
	// size is the file's length, including the zero padding.
	size        int
	paddingSize int
}

// createLogFile writes and syncs a temporary state file that holds snapshot and the entries of tail.
func (w *writer) createLogFile(header logformat.Header, snapshot, tail logformat.Frame) (*logFile, error) {
	header.Salt = rand.Uint64()
	// On ext4 without a journal, fdatasync also writes the file's inode block if
	// that is dirty, and each commit dirties the marker's and the directory's inodes.
	releaseInodes := w.FileSystem.ReserveInodes(w.DataDirectory)
	file, err := w.createFrameFile(w.DataDirectory, 0, header, snapshot)
	releaseInodes()
	if err != nil {
		return nil, err
	}
	log := &logFile{frameFile: file, snapshotEnd: file.end, paddingSize: w.paddingSize}
	log.detectChanges(w.watchesStateFile)
	if len(tail.Entries) > 0 {
		err = log.writeFrame(tail)
	}
	if log.size = log.end; err == nil {
		err = log.extendTo(log.end + log.paddingSize)
	}
	if err != nil {
		w.discardFile(file)
		return nil, err
	}
	return log, nil
}

// writePadding appends zeros until the file has at least size bytes.
func (l *logFile) writePadding(size int) error {
	if size > logformat.MaxFileSize {
		return fmt.Errorf("a state file of %d bytes would exceed the limit of %d", size, logformat.MaxFileSize)
	}
	for l.size < size {
		count, err := l.file.WriteAt(zeroChunk[:min(len(zeroChunk), size-l.size)], int64(l.size))
		if err != nil {
			return err
		}
		l.size += count
	}
	return nil
}

// extendTo durably pads the file to at least size bytes.
func (l *logFile) extendTo(size int) error {
	if err := l.writePadding(size); err != nil {
		return err
	}
	return l.file.SyncData()
}

// appendFrame writes frame without syncing it. It first extends the file if
// frame does not fit in the padding.
func (l *logFile) appendFrame(frame logformat.Frame) error {
	if end := l.end + logformat.FrameOverhead + len(frame.Entries); end+logformat.MinimumPadding > l.size {
		if err := l.extendTo(end + l.paddingSize); err != nil {
			return err
		}
	}
	return l.writeFrame(frame)
}

// commitFrame makes frame durable. It then reports whether the preceding frame
// is still in the file, which is false after another process has truncated the
// file or overwritten it with an older copy.
func (l *logFile) commitFrame(frame logformat.Frame) (isContiguous bool, err error) {
	previousOffset, previousHeader := l.lastFrameOffset, l.lastFrameHeader
	if len(frame.Entries) > 0 {
		if err := l.appendFrame(frame); err != nil {
			return false, err
		}
		if err := l.file.SyncData(); err != nil {
			return false, err
		}
	}
	var actualHeader [logformat.FrameHeaderSize]byte
	_, readError := l.file.ReadAt(actualHeader[:], int64(previousOffset))
	return readError == nil && actualHeader == previousHeader, nil
}

// verifyContents reads the synced file back from the device and checks it.
func (l *logFile) verifyContents() error {
	if err := l.file.DropCache(); err != nil {
		return err
	}
	data, err := statedir.ReadContents(l.file)
	if err != nil {
		return err
	}
	contents, err := logformat.Parse(data)
	if err == nil && contents.End != l.end {
		return fmt.Errorf("%w: read back %d of %d bytes", logformat.ErrCorrupt, contents.End, l.end)
	}
	return err
}

func (l *logFile) needsPadding(limits thresholds) bool {
	return l.size-l.end < l.paddingSize*limits.paddingPercent/100
}

// needsCompaction reports whether the log has outgrown the snapshot before it.
func (l *logFile) needsCompaction(limits thresholds) bool {
	return l.end-l.snapshotEnd > l.computeCompactionSize(limits)
}

// computeCompactionSize adds up to 100% to the threshold, by the file's random salt. All hosts log the
// same waves, so equal thresholds would make them all save a snapshot at once.
func (l *logFile) computeCompactionSize(limits thresholds) int {
	size := max(limits.compactionSize, l.snapshotEnd)
	return size + size/256*int(l.header.Salt%256)
}
