package storage

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// resumeState continues state, which data holds with at most one further frame. It prefers
// a new file unless the marker proves that the last frame was synced: that frame
// may exist only in the page cache, after a failed fsync.
func (w *writer) resumeState(data statedir.Inspection, state stateFrames) error {
	isSynced := !data.Contents.HasTornTail && data.Marker.Sequence == data.Sequence
	hasMoved := w.HasLocationChanged()
	if !hasMoved && w.AreDisksUnrecorded() {
		// Nothing shows a move, so a full or read-only disk only postpones the new marker to the next start.
		err := w.rewriteCopy(state, true)
		if err == nil || w.log != nil || !isDiskFull(err) && !errors.Is(err, syscall.EROFS) {
			return err
		}
		w.Logger.Warn("cannot record the disk serials; the next start tries again", "error", err)
		w.RecheckRecord()
		if current, err := w.InspectState(w.DataDirectory); err != nil || current.Copy != data.Copy {
			return errors.Join(statedir.ErrChanged, err) // The new state file is already installed.
		}
	}
	if isSynced && data.Sequence == state.tail.Sequence && !hasMoved {
		return w.reopenState(data)
	}
	err := w.rewriteState(state)
	if w.log == nil && isDiskFull(err) && !hasMoved {
		inPlaceError := w.resumeInPlace(state.tail.Sequence)
		if inPlaceError == nil {
			return nil
		}
		w.Logger.Warn("cannot reuse the state file", "error", inPlaceError)
	}
	return err
}

// inspectSyncedState inspects what the device holds of a usable state, and not the page cache.
func (w *writer) inspectSyncedState() (statedir.Inspection, error) {
	file, err := w.FileSystem.OpenReadOnly(w.StatePath)
	if err != nil {
		return statedir.Inspection{}, err
	}
	defer filesystem.Close(file)
	if err := errors.Join(file.SyncData(), file.DropCache(), w.FileSystem.SyncDirectory(w.DataDirectory)); err != nil {
		return statedir.Inspection{}, err
	}
	data, err := w.InspectState(w.DataDirectory)
	if err == nil && !data.IsUsable() {
		err = errors.New(data.Reason)
	}
	return data, err
}

// resumeInPlace continues the state file after sequence, without allocating disk space.
func (w *writer) resumeInPlace(sequence uint64) error {
	data, err := w.inspectSyncedState()
	if err != nil {
		return err
	}
	end := data.Contents.End
	if data.Contents.State.Sequence != sequence {
		if end == data.Contents.SnapshotEnd || data.Contents.PreviousSequence != sequence {
			return fmt.Errorf("no frame ends at sequence %d", sequence)
		}
		end = data.Contents.LastFrameOffset
	}
	if err := w.eraseFrame(end); err != nil {
		return err
	}
	if data, err = w.inspectSyncedState(); err != nil {
		return err
	}
	return w.reopenState(data)
}

// eraseFrame zeroes the state file from offset on. It erases the frame's last
// byte, its entries, its header's last byte and its header, in that order, so
// that an interruption leaves what an interrupted write of the frame can leave.
func (w *writer) eraseFrame(offset int) error {
	file, err := w.FileSystem.OpenFile(w.StatePath)
	if err != nil {
		return err
	}
	defer filesystem.Close(file)
	data, err := statedir.ReadContents(file)
	if err != nil {
		return err
	}
	end, headerEnd := len(bytes.TrimRight(data, "\x00")), offset+logformat.FrameHeaderSize
	for _, start := range []int{max(offset, end-1), headerEnd, headerEnd - 1, offset} {
		if start < end {
			_, err := file.WriteAt(make([]byte, end-start), int64(start))
			if err = errors.Join(err, file.SyncData()); err != nil {
				return err
			}
			end = start
		}
	}
	return nil
}

// reopenState continues the existing state file, all of whose frames are synced.
func (w *writer) reopenState(data statedir.Inspection) error {
	contents := data.Contents
	fileID, err := w.FileSystem.ReadFileID(w.StatePath)
	if err != nil {
		return err
	}
	file, err := w.FileSystem.OpenFile(w.StatePath)
	if err != nil {
		return err
	}
	size, sizeError := file.Size()
	w.marker = data.Marker
	w.log = &logFile{snapshotEnd: contents.SnapshotEnd, size: int(size), paddingSize: w.paddingSize, frameFile: &frameFile{
		file: file, fileID: fileID, header: contents.Header, end: contents.End,
		lastFrameOffset: contents.LastFrameOffset, lastFrameHeader: contents.LastFrameHeader,
	}}
	w.log.detectChanges(w.watchesStateFile)
	w.log.checksum, _, err = w.log.computeChecksum()
	// The previous process may have died before it synced padding or a rename.
	if err := errors.Join(sizeError, err, file.SyncData(), w.FileSystem.SyncDirectory(w.DataDirectory)); err != nil {
		return err
	}
	// The state has not moved, so this can only create the file. Its absence sets no state aside.
	if err := w.RecordDiskSerial(); isDiskFull(err) {
		w.Logger.Warn("cannot record the disk serials; the next start tries again", "error", err)
	} else if err != nil {
		return err
	}
	if err := w.RecordCopy(w.marker, data.Sequence, w.isAdopting); err != nil {
		return err
	}
	if err := w.rewriteMirror(splitState(contents)); err != nil {
		return err
	}
	return w.advanceMarkerDurably(contents.State.Sequence)
}
