package storage

import (
	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/wakeup"
)

// mirrorFile is the unsynced copy of the state in the runtime directory.
type mirrorFile struct {
	*frameFile
	seed uint64
}

// createMirror writes a temporary mirror that holds snapshot. The store works
// without a mirror, so a failure is logged and the result is nil.
func (w *writer) createMirror(resolvedPath string, header logformat.Header, snapshot logformat.Frame) *mirrorFile {
	header.Salt = w.mirrorSalt
	file, err := w.createFrameFile(w.MirrorDirectory, logformat.MirrorPreambleSize, header, snapshot)
	if err != nil {
		w.logMirrorFailure(err)
		return nil
	}
	return &mirrorFile{frameFile: file, seed: w.ComputeMirrorSeed(resolvedPath, file.fileID)}
}

func (w *writer) logMirrorFailure(err error) {
	w.Logger.Warn("continuing without a mirror until it can be written again", "error", err)
	wakeup.SendSignal(w.mirrorFailures)
}

func (m *mirrorFile) appendFrame(frame logformat.Frame) error {
	if len(frame.Entries) > 0 {
		if err := m.writeFrame(frame); err != nil {
			return err
		}
	}
	_, err := m.file.WriteAt(logformat.EncodeMirrorPreamble(frame.Sequence, m.seed), 0)
	return err
}

// archiveMirror moves the state in mirror to a new archive.
func (w *writer) archiveMirror(mirror logformat.Contents, cause provenance.Cause, reason string) error {
	log, err := w.createLogFile(mirror.Header, mirror.State, logformat.Frame{})
	if err != nil {
		return err
	}
	defer w.discardFile(log.frameFile)
	return w.ArchiveMirror(log.temporaryPath, cause, reason)
}
