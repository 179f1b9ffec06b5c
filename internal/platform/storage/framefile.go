package storage

import (
	"hash/crc32"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// maxRetainedBufferSize bounds the buffers that are kept for reuse, so that one
// large batch does not raise the resident size permanently.
const maxRetainedBufferSize = 32 << 10

// frameFile appends frames to a state file or a mirror. It never syncs.
type frameFile struct {
	file filesystem.File
	// temporaryPath is the file's name from creation until installation.
	temporaryPath string
	fileID        filesystem.FileID
	header        logformat.Header
	// base is the file offset of the header. Other offsets are relative to it.
	base            int
	end             int
	lastFrameOffset int
	lastFrameHeader [logformat.FrameHeaderSize]byte
	// writtenSequence is that of the last frame that this process has written.
	writtenSequence uint64
	// checksum is the CRC-32 of the bytes before end.
	checksum uint32
	buffer   []byte
}

// createFrameFile writes header and snapshot to a temporary
// file in directory, starting at offset base.
func (w *writer) createFrameFile(directory string, base int, header logformat.Header, snapshot logformat.Frame) (*frameFile, error) {
	path := statedir.DrawTemporaryPath(directory)
	file, err := w.FileSystem.CreateFile(path)
	if err != nil {
		return nil, err
	}
	created := &frameFile{file: file, temporaryPath: path, header: header, base: base, end: logformat.HeaderSize}
	created.fileID, err = w.FileSystem.ReadFileID(path)
	if err == nil {
		encoded := logformat.EncodeHeader(header)
		created.checksum = crc32.ChecksumIEEE(encoded)
		_, err = file.WriteAt(encoded, int64(base))
	}
	if err == nil {
		err = created.writeParts(snapshot.Sequence, logformat.SplitFrame(snapshot, header.Salt, created.end)...)
	}
	if err != nil {
		w.discardFile(created)
		return nil, err
	}
	return created, nil
}

// discardFile closes discarded, and deletes it unless it has been installed.
func (w *writer) discardFile(discarded *frameFile) {
	filesystem.Close(discarded.file)
	if err := w.RemoveIfPresent(discarded.temporaryPath); err != nil {
		w.Logger.Warn("a temporary file remains until the next start", "error", err)
	}
}

func (f *frameFile) writeFrame(frame logformat.Frame) error {
	encoded := logformat.AppendFrame(f.buffer, frame, f.header.Salt, f.end)
	f.buffer = recycleBuffer(encoded)
	return f.writeParts(frame.Sequence, encoded)
}

// writeParts appends one encoded frame. Its first part must include the frame's header.
func (f *frameFile) writeParts(sequence uint64, parts ...[]byte) error {
	end, checksum := f.end, f.checksum
	for _, part := range parts {
		if _, err := f.file.WriteAt(part, int64(f.base+end)); err != nil {
			return err
		}
		end, checksum = end+len(part), crc32.Update(checksum, crc32.IEEETable, part)
	}
	f.lastFrameOffset, f.writtenSequence, f.end, f.checksum = f.end, sequence, end, checksum
	copy(f.lastFrameHeader[:], parts[0])
	return nil
}

// recycleBuffer returns buffer emptied, or nil if it is too large to keep.
func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferSize {
		return nil
	}
	return buffer[:0]
}
