package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// EraseState kills the daemon and removes its data and runtime directories.
func (h *Host) EraseState() error {
	h.machineID.Add(1)
	return errors.Join(h.Kill(), os.RemoveAll(h.DataDirectory), os.RemoveAll(h.RuntimeDirectory))
}

// WipeDisk empties the data directory. The daemon may be running.
func (h *Host) WipeDisk() error {
	h.machineID.Add(1)
	return clearDirectory(h.DataDirectory)
}

// SnapshotDisk copies the data directory file by file, as a backup would.
func (h *Host) SnapshotDisk() error { return ReplaceDirectory(h.snapshotDirectory, h.DataDirectory) }

// RestoreDisk replaces the contents of the data directory with the last snapshot.
func (h *Host) RestoreDisk() error {
	h.machineID.Add(1)
	return ReplaceDirectory(h.DataDirectory, h.snapshotDirectory)
}

// ReplaceDirectory replaces the contents of destination with a copy of the
// regular files under source. A daemon may be using either directory, so files
// that vanish are skipped and files that appear are overwritten.
func ReplaceDirectory(destination, source string) error {
	if err := clearDirectory(destination); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = copyFile(filepath.Join(destination, path), filepath.Join(source, path))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(destination, source string) error {
	content, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(destination), 0o700), os.WriteFile(destination, content, 0o600))
}

func clearDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, removeTree(filepath.Join(directory, entry.Name())))
	}
	return err
}

// removeTree retries while a running daemon adds files under path.
func removeTree(path string) error {
	for {
		if err := os.RemoveAll(path); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}
