package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlet/internal/platform/storage/logformat"
)

// The entries that Options.IsPreservedEntry selects go to a file beside the mirror before a
// failed Sync returns. The disk may by then hold the allocation that such an entry rolls back.
//
//	file = checksum seeded with the mirror's salt (8), entry...
//
// Each payload is preceded by its sequence (8).
const (
	preservedFileName = "unsynced"
	checksumSize      = 8
	sequenceSize      = 8
	// preserveTimeout is reached only if the runtime directory hangs too.
	preserveTimeout = 50 * time.Millisecond
	// preserveStepCount divides preserveTimeout, so that a period without CPU time consumes only one step.
	preserveStepCount = 10
)

type preservedEntry struct {
	kind    uint8
	payload string
}

// preservedEntries tracks the selected entries until they are durable. Store.mutex guards it.
type preservedEntries struct {
	isSelected func(kind uint8) bool
	sequences  map[preservedEntry]uint64
	// lastSequence is that of the newest selected entry, and writtenSequence that of the newest in the file.
	lastSequence, writtenSequence uint64
	// writeDone is closed at the end of the running write of the file, and is nil without one.
	writeDone chan struct{}
	// timeout defaults to preserveTimeout.
	timeout time.Duration
}

func (p *preservedEntries) addEntry(kind uint8, payload []byte, sequence uint64) {
	if p.isSelected == nil || !p.isSelected(kind) {
		return
	}
	if p.sequences == nil {
		p.sequences = map[preservedEntry]uint64{}
	}
	p.sequences[preservedEntry{kind, string(payload)}], p.lastSequence = sequence, sequence
}

func (p *preservedEntries) removeDurable(durableSequence uint64) {
	maps.DeleteFunc(p.sequences, func(_ preservedEntry, sequence uint64) bool { return sequence <= durableSequence })
	if len(p.sequences) == 0 {
		p.sequences = nil // A map keeps its peak size.
	}
}

func (p *preservedEntries) encodeFile(salt uint64) []byte {
	var content []byte
	compareSequences := func(first, second preservedEntry) int { return cmp.Compare(p.sequences[first], p.sequences[second]) }
	for _, entry := range slices.SortedFunc(maps.Keys(p.sequences), compareSequences) {
		content = logformat.AppendEntry(content, entry.kind, append(binary.LittleEndian.AppendUint64(nil, p.sequences[entry]), entry.payload...))
	}
	return append(binary.LittleEndian.AppendUint64(nil, xxh3.HashSeed(content, salt)), content...)
}

// preserveEntries returns once the file holds the selected entries that are not durable, or after preserveTimeout.
func (s *Store) preserveEntries() {
	p, remainingStepCount := &s.preserved, preserveStepCount
	s.mutex.Lock()
	for sequence := p.lastSequence; sequence > max(p.writtenSequence, s.durableSequence.Load()) && !s.isClosed; s.mutex.Lock() {
		if p.writeDone == nil {
			p.writeDone = make(chan struct{})
			go s.writePreservedFile(p.encodeFile(s.writer.mirrorSalt), p.lastSequence)
		}
		writeDone := p.writeDone
		s.mutex.Unlock()
		select {
		case <-writeDone:
		case <-time.After(cmp.Or(p.timeout, preserveTimeout) / preserveStepCount):
			if remainingStepCount--; remainingStepCount == 0 {
				return
			}
		}
	}
	s.mutex.Unlock()
}

func (s *Store) writePreservedFile(content []byte, sequence uint64) {
	if err := s.writer.WriteFile(filepath.Join(s.writer.MirrorDirectory, preservedFileName), content); err != nil {
		s.writer.Logger.Debug("cannot preserve the unsynced releases", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.preserved.writeDone)
	s.preserved.writtenSequence, s.preserved.writeDone = sequence, nil
}

// waitForPreservedFile keeps a closed store from writing into the directory of the next one.
func (s *Store) waitForPreservedFile() {
	s.mutex.Lock()
	writeDone := s.preserved.writeDone
	s.mutex.Unlock()
	if writeDone != nil {
		<-writeDone
	}
}

// recoverPreservedEntries appends the entries of the file that the recovered state lacks.
// It must remove the file before any commit, because their sequences are used again.
func (s *Store) recoverPreservedEntries() error {
	path := filepath.Join(s.writer.MirrorDirectory, preservedFileName)
	content, err := s.writer.FileSystem.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := errors.Join(err, s.writer.RemoveIfPresent(path)); err != nil {
		return err
	}
	if len(content) < checksumSize || binary.LittleEndian.Uint64(content) != xxh3.HashSeed(content[checksumSize:], s.writer.mirrorSalt) {
		return nil
	}
	recoveredSequence := s.lastSequence
	err = logformat.VisitEntries(content[checksumSize:], func(kind uint8, payload []byte) error {
		if len(payload) >= sequenceSize && binary.LittleEndian.Uint64(payload) > recoveredSequence {
			s.recovered = logformat.AppendEntry(s.recovered, kind, payload[sequenceSize:])
			s.Append(kind, payload[sequenceSize:])
		}
		return nil
	})
	s.preserveEntries()
	_ = s.Sync(s.lastSequence) // After a failure, the file still holds the entries.
	return err
}
