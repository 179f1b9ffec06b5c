package storage

import (
	"bytes"
	"hash/crc32"

	"ringlet/internal/platform/storage/filesystem"
)

// changeDetector is a file that notices, by its change time, that another process may
// have written to it. It misses a write within the same clock tick as one of its own.
type changeDetector struct {
	filesystem.File
	changeTime int64
	// isSuspect is true until the contents have been checked.
	isSuspect bool
}

func (c *changeDetector) WriteAt(data []byte, offset int64) (int, error) {
	c.isSuspect = c.updateChangeTime() || c.isSuspect
	defer c.updateChangeTime()
	return c.File.WriteAt(data, offset)
}

func (c *changeDetector) updateChangeTime() (hasChanged bool) {
	status, err := c.ReadStatus()
	hasChanged, c.changeTime = err != nil || status.ChangeTime != c.changeTime, status.ChangeTime
	return hasChanged
}

func (l *logFile) detectChanges() {
	l.changes = &changeDetector{File: l.file}
	l.file = l.changes
	l.changes.updateChangeTime()
}

// isUnchanged reports whether the file holds what the writer wrote. It reads only a suspect file.
func (l *logFile) isUnchanged() bool {
	if l.changes.updateChangeTime() || l.changes.isSuspect {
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
