package kubernetes

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// memoryFile is a regular file without a directory entry, which child processes can open.
type memoryFile struct {
	*os.File
	contents []byte
}

func createMemoryFile() (*memoryFile, error) {
	descriptor, err := unix.MemfdCreate("ringlet", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return &memoryFile{File: os.NewFile(uintptr(descriptor), "memfd")}, nil
}

func (f *memoryFile) getPath() string { return formatDescriptorPath(f.File) }

func (f *memoryFile) setContents(contents []byte) error {
	_, err := f.WriteAt(contents, 0)
	if err = errors.Join(err, f.Truncate(int64(len(contents)))); err == nil {
		f.contents = contents
	}
	return err
}

// formatDescriptorPath returns the path by which another process opens file.
func formatDescriptorPath(file *os.File) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd())
}
