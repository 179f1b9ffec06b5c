package portrecord

import (
	"encoding/hex"
	"hash/fnv"
	"os"
	"path/filepath"
	"strings"
)

const (
	// ChainedRemovalCommand is the CNI_COMMAND that sends portmap the DEL of a PendingDelete.
	ChainedRemovalCommand = "RINGLET_REMOVE_CHAINED_PORTS"
	pendingDirectoryName  = "pending-deletes"
)

// PendingDelete is the path of a file that exists from an attachment's ADD to its DEL. No plugin
// sees the later entries of its chain, so any attachment may have the rules of a chained portmap.
type PendingDelete string

// LocatePendingDelete hashes id, which may be longer than a file name.
func LocatePendingDelete(runtimeDirectory, id string) PendingDelete {
	hash := fnv.New128a()
	hash.Write([]byte(id))
	return PendingDelete(filepath.Join(runtimeDirectory, pendingDirectoryName, hex.EncodeToString(hash.Sum(nil))))
}

// ListPendingDeletes returns nothing if the directory cannot be read.
func ListPendingDeletes(runtimeDirectory string) (paths []PendingDelete) {
	directory := filepath.Join(runtimeDirectory, pendingDirectoryName)
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if isTemporary := strings.HasPrefix(file.Name(), "."); !isTemporary {
			paths = append(paths, PendingDelete(filepath.Join(directory, file.Name())))
		}
	}
	return paths
}

// WriteFile atomically creates the file.
func (p PendingDelete) WriteFile(invocation Invocation) error {
	return writeInvocation(string(p), invocation)
}

// ReadFile returns fs.ErrNotExist after the DEL.
func (p PendingDelete) ReadFile() (Invocation, error) { return readInvocation(string(p)) }

// RemoveFile deletes the file, if it exists.
func (p PendingDelete) RemoveFile() error { return os.RemoveAll(string(p)) }
