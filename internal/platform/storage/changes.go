package storage

import (
	"bytes"
	"hash/crc32"

	"ringlet/internal/platform/storage/filesystem"
)

// changeDetector is a file that notices that another process may have written to it. It uses a watch until
// another process opens the file. Without a watch it compares the change time, and before Linux 6.13 then
// misses a write within the same clock tick as one of its own.
type changeDetector struct {
	filesystem.File
	watch      filesystem.WriteWatch
	changeTime int64
	// isSuspect is true until the contents have been checked.
	isSuspect bool
}

func (c *changeDetector) WriteAt(data []byte, offset int64) (int, error) {
	c.isSuspect = c.takeChanges() || c.isSuspect
	defer c.takeChanges()
	return c.File.WriteAt(data, offset)
}

func (c *changeDetector) Close() error {
	c.closeWatch()
	return c.File.Close()
}

func (c *changeDetector) closeWatch() {
	if c.watch != nil {
		c.watch.Close()
		c.watch = nil
	}
}

// takeChanges reports whether any process has written to the file since the last call.
func (c *changeDetector) takeChanges() (hasChanged bool) {
	if c.watch != nil {
		isWritten, isOpened := c.watch.TakeEvents()
		if !isOpened {
			return isWritten
		}
		c.closeWatch()
		c.isSuspect = true
	}
	return c.updateChangeTime()
}

func (c *changeDetector) updateChangeTime() (hasChanged bool) {
	status, err := c.ReadStatus()
	hasChanged, c.changeTime = err != nil || status.ChangeTime != c.changeTime, status.ChangeTime
	return hasChanged
}

func (l *logFile) detectChanges(usesWatch bool) {
	l.changes = &changeDetector{File: l.file}
	if usesWatch {
		l.changes.watch, _ = l.file.WatchWrites() // Without a watch, commits are only slower.
	}
	l.file = l.changes
	l.changes.takeChanges()
}

// isUnchanged reports whether the file holds what the writer wrote. It reads only a suspect file.
func (l *logFile) isUnchanged() bool {
	if l.changes.takeChanges() || l.changes.isSuspect {
		checksum, isPadded, err := l.computeChecksum()
		l.changes.isSuspect = err != nil || checksum != l.checksum || !isPadded
	}
	return !l.changes.isSuspect
}

// computeChecksum reads the actual value of frameFile.checksum, and whether the padding holds only zeros.
func (l *logFile) computeChecksum() (checksum uint32, isPadded bool, err error) {
	buffer, isPadded := make([]byte, len(zeroChunk)), true
	for offset := 0; offset < l.size; offset += len(buffer) {
		chunk := buffer[:min(len(buffer), l.size-offset)]
		if _, err := l.file.ReadAt(chunk, int64(offset)); err != nil {
			return 0, false, err
		}
		frameBytes := min(len(chunk), max(0, l.end-offset))
		checksum = crc32.Update(checksum, crc32.IEEETable, chunk[:frameBytes])
		isPadded = isPadded && bytes.HasPrefix(zeroChunk[:], chunk[frameBytes:])
	}
	return checksum, isPadded, nil
}
