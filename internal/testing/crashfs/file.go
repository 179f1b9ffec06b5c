package crashfs

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

type inode struct {
	// cached is what reads return. durable is what the device holds.
	cached, durable []byte
	unsyncedWrites  []write
}

type write struct {
	offset int
	data   []byte
}

func (w write) applyTo(contents []byte) []byte {
	contents = padTo(contents, w.offset+len(w.data))
	copy(contents[w.offset:], w.data)
	return contents
}

func padTo(contents []byte, size int) []byte {
	return append(contents, make([]byte, max(0, size-len(contents)))...)
}

// persistRandomSectors makes a random part of the unsynced writes durable, and
// forgets the rest.
func (n *inode) persistRandomSectors(random *rand.Rand) {
	size := len(n.durable) + random.IntN(len(n.cached)-len(n.durable)+1)
	for _, unsynced := range n.unsyncedWrites {
		for offset, data := unsynced.offset, unsynced.data; len(data) > 0; {
			length := min(len(data), logformat.SectorSize-offset%logformat.SectorSize)
			if random.IntN(2) == 0 {
				n.durable = write{offset: offset, data: data[:length]}.applyTo(n.durable)
			}
			offset, data = offset+length, data[length:]
		}
	}
	n.durable, n.unsyncedWrites = padTo(n.durable, size)[:size], nil
}

type file struct {
	system *FileSystem
	inode  *inode
	path   string
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	if len(buffer) == 0 {
		return 0, nil
	}
	return bytes.NewReader(f.inode.cached).ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	err := f.system.callInterceptor(Write, f.path)
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	if err != nil {
		data = data[:f.system.random.IntN(len(data)+1)]
	}
	added := write{offset: int(offset), data: slices.Clone(data)}
	f.inode.cached = added.applyTo(f.inode.cached)
	f.inode.unsyncedWrites = append(f.inode.unsyncedWrites, added)
	return len(data), err
}

func (f *file) Size() (int64, error) {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	return int64(len(f.inode.cached)), nil
}

// ReadStatus reports every file as linked, as if a backup held a hard link to it.
func (*file) ReadStatus() (filesystem.FileStatus, error) {
	return filesystem.FileStatus{IsLinked: true}, nil
}

func (*file) WatchWrites() (filesystem.WriteWatch, error) { return nil, errors.ErrUnsupported }

func (f *file) SyncData() error {
	err := f.system.callInterceptor(SyncData, f.path)
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	if err != nil {
		f.inode.persistRandomSectors(f.system.random)
		return err
	}
	f.inode.durable = padTo(f.inode.durable, len(f.inode.cached))
	for _, unsynced := range f.inode.unsyncedWrites {
		f.inode.durable = unsynced.applyTo(f.inode.durable)
	}
	f.inode.unsyncedWrites = nil
	return nil
}

func (f *file) DropCache() error {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	if len(f.inode.unsyncedWrites) == 0 {
		f.inode.cached = slices.Clone(f.inode.durable)
	}
	return nil
}

func (*file) Close() error { return nil }
