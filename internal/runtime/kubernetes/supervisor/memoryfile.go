package supervisor

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// MemoryFile is a regular file without a directory entry, which child processes can open.
type MemoryFile struct {
	*os.File
	Contents []byte
}

// CreateMemoryFile returns an empty file.
func CreateMemoryFile() (*MemoryFile, error) {
	descriptor, err := unix.MemfdCreate("ringlet", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return &MemoryFile{File: os.NewFile(uintptr(descriptor), "memfd")}, nil
}

// GetPath returns the path by which a child process opens f.
func (f *MemoryFile) GetPath() string { return FormatDescriptorPath(f.File) }

// SetContents overwrites f.
func (f *MemoryFile) SetContents(contents []byte) error {
	_, err := f.WriteAt(contents, 0)
	if err = errors.Join(err, f.Truncate(int64(len(contents)))); err == nil {
		f.Contents = contents
	}
	return err
}

// FormatDescriptorPath returns the path by which another process opens file.
func FormatDescriptorPath(file *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
}
