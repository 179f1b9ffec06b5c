package crashfs

import (
	"maps"
	"slices"
	"strings"
)

// CloneAfterKill returns the filesystem that the next process would find if the
// current one died now: the locks are gone and unsynced changes are still
// unsynced. The clone has no interceptor, and draws its faults from seed.
func (s *FileSystem) CloneAfterKill(seed uint64) *FileSystem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clone := New(seed)
	clone.directories, clone.names, clone.durableNames = maps.Clone(s.directories), maps.Clone(s.names), maps.Clone(s.durableNames)
	clone.unsyncedLinks = slices.Clone(s.unsyncedLinks)
	for _, original := range s.inodes {
		clone.inodes = append(clone.inodes, &inode{
			cached:         slices.Clone(original.cached),
			durable:        slices.Clone(original.durable),
			unsyncedWrites: slices.Clone(original.unsyncedWrites),
		})
	}
	return clone
}

// CloneAfterPowerLoss returns one filesystem, chosen by seed, that the next boot
// could find if power failed now.
func (s *FileSystem) CloneAfterPowerLoss(seed uint64) *FileSystem {
	clone := s.CloneAfterKill(seed)
	for _, unsynced := range clone.unsyncedLinks {
		if clone.random.IntN(2) == 0 {
			unsynced.applyTo(clone.durableNames)
		}
	}
	maps.DeleteFunc(clone.durableNames, func(path string, _ int) bool { return IsVolatile(path) })
	clone.names, clone.unsyncedLinks = maps.Clone(clone.durableNames), nil
	for _, cloned := range clone.inodes {
		cloned.persistRandomSectors(clone.random)
		cloned.cached = append(cloned.cached[:0], cloned.durable...)
	}
	return clone
}

// IsVolatile reports whether path is under VolatileDirectory.
func IsVolatile(path string) bool { return strings.HasPrefix(path, VolatileDirectory+"/") }
