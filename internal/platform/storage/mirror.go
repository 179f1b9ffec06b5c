package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

// A mirror is a preamble followed by a state file without padding:
//
//	| last sequence (8) | checksum (8) |
//
// The sequence exposes a truncated or damaged mirror. The checksum's seed covers
// the boot ID, the data directory's path and the mirror's own FileID, so a mirror
// is invalid after a reboot, for another data directory, and as a copy.
const mirrorPreambleSize = 16

// mirrorFile is the unsynced copy of the state in the runtime directory.
type mirrorFile struct {
	*frameFile
	seed uint64
}

func (d *directories) computeMirrorSeed(resolvedPath string, fileID filesystem.FileID) uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%q %q %d %d", d.machine.BootID, resolvedPath, fileID.Inode, fileID.Birth))
}

func encodeMirrorPreamble(sequence, seed uint64) []byte {
	preamble := binary.LittleEndian.AppendUint64(make([]byte, 0, mirrorPreambleSize), sequence)
	return binary.LittleEndian.AppendUint64(preamble, xxh3.HashSeed(preamble, seed))
}

// createMirror writes a temporary mirror that holds snapshot. The store works
// without a mirror, so a failure is logged and the result is nil.
func (d *directories) createMirror(resolvedPath string, header logformat.Header, snapshot logformat.Frame) *mirrorFile {
	header.Salt = d.mirrorSalt
	file, err := d.createFrameFile(d.mirrorDirectory, mirrorPreambleSize, header, snapshot)
	if err != nil {
		d.logMirrorFailure(err)
		return nil
	}
	return &mirrorFile{frameFile: file, seed: d.computeMirrorSeed(resolvedPath, file.fileID)}
}

func (d *directories) logMirrorFailure(err error) {
	d.logger.Warn("continuing without a mirror until it can be written again", "error", err)
	sendSignal(d.mirrorFailures)
}

func (m *mirrorFile) appendFrame(frame logformat.Frame) error {
	if len(frame.Entries) > 0 {
		if err := m.writeFrame(frame); err != nil {
			return err
		}
	}
	_, err := m.file.WriteAt(encodeMirrorPreamble(frame.Sequence, m.seed), 0)
	return err
}

// parseMirror decodes a mirror whose preamble checksum has the given seed.
func parseMirror(data []byte, seed uint64) (logformat.Contents, error) {
	if len(data) < mirrorPreambleSize {
		return logformat.Contents{}, fmt.Errorf("%w: the mirror has only %d bytes", logformat.ErrCorrupt, len(data))
	}
	sequence := binary.LittleEndian.Uint64(data)
	if !bytes.HasPrefix(data, encodeMirrorPreamble(sequence, seed)) {
		return logformat.Contents{}, fmt.Errorf("%w: the mirror is damaged, a copy, or from another boot or data directory",
			logformat.ErrCorrupt)
	}
	contents, err := logformat.ParsePrefix(data[mirrorPreambleSize:])
	if err == nil && contents.State.Sequence < sequence {
		err = fmt.Errorf("%w: the mirror ends at sequence %d, expected %d", logformat.ErrCorrupt, contents.State.Sequence, sequence)
	}
	return contents, err
}

// readMirror returns the contents of the mirror, or nil if no valid one exists.
// isOwn is false if it was written for another data directory than the one at current.
func (d *directories) readMirror(current location) (mirror *logformat.Contents, isOwn bool, err error) {
	var data []byte
	var contents logformat.Contents
	fileID, err := d.fileSystem.ReadFileID(d.mirrorPath)
	if err == nil {
		data, err = d.readFile(d.mirrorPath)
	}
	if err == nil {
		if contents, err = parseMirror(data, d.computeMirrorSeed(current.ResolvedPath, fileID)); err == nil {
			return &contents, true, nil
		}
		contents, err = parseMirror(data, d.computeMirrorSeed(d.location.ResolvedPath, fileID))
	}
	switch {
	case err == nil:
		return &contents, d.location.Path == current.Path, nil
	case errors.Is(err, logformat.ErrCorrupt):
		d.logger.Info("ignoring the mirror", "path", d.mirrorPath, "reason", err)
	case !errors.Is(err, fs.ErrNotExist):
		return nil, false, fmt.Errorf("read %s: %w", d.mirrorPath, err)
	}
	return nil, false, nil
}

// ReadMirrorID identifies the mirror's file, which every Open that can write replaces.
func ReadMirrorID(runtimeDirectory string) (filesystem.FileID, error) {
	return filesystem.OS{}.ReadFileID(filepath.Join(runtimeDirectory, mirrorDirectoryName, stateFileName))
}
