package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// writeImageLayer imitates the extraction of an image layer of 64 MiB in 256 files.
func (f *fixture) writeImageLayer() error {
	directory, err := os.MkdirTemp(f.diskRoot, "layer-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	content := bytes.Repeat([]byte{1}, 256<<10)
	for index := range 256 {
		if err := os.WriteFile(filepath.Join(directory, strconv.Itoa(index)), content, 0o600); err != nil {
			return err
		}
	}
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer handle.Close()
	return unix.Syncfs(int(handle.Fd()))
}
