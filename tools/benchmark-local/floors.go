package main

import (
	"cmp"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/floor"
)

const (
	floorFileBytes = 128 << 10
	// messageBytes is about the size of a log frame, a request and a reply.
	messageBytes = 128
)

// newSyncFloor returns a call that overwrites a part of a synced file and syncs it.
func (f *fixture) newSyncFloor() (func() error, error) {
	file, err := os.CreateTemp(f.diskRoot, "floor-")
	if err != nil {
		return nil, err
	}
	f.addCleanup(file.Close)
	content := make([]byte, floorFileBytes)
	_, err = file.Write(content)
	var offset int64
	return func() error {
		offset = (offset + messageBytes) % floorFileBytes
		content[0]++
		_, err := file.WriteAt(content[:messageBytes], offset)
		return cmp.Or(err, unix.Fdatasync(int(file.Fd())))
	}, cmp.Or(err, file.Sync())
}

// newSocketFloor returns a call that exchanges one message with another Go
// process. If isDurable, that process runs the sync floor before it replies.
func (f *fixture) newSocketFloor(isDurable bool) (func() error, error) {
	path, directory := filepath.Join(f.runtimeRoot, "echo.sock"), ""
	if isDurable {
		path, directory = filepath.Join(f.runtimeRoot, "durable-echo.sock"), f.diskRoot
	}
	if _, err := f.startProcess(os.Args[0], "--serve-echo", path, "--directory", directory); err != nil {
		return nil, err
	}
	if err := f.waitForSocket(path); err != nil {
		return nil, err
	}
	connection, err := net.Dial("unix", path)
	if err != nil {
		return nil, err
	}
	f.addCleanup(connection.Close)
	message := make([]byte, messageBytes)
	return func() error {
		_, err := connection.Write(message)
		if err == nil {
			_, err = io.ReadFull(connection, message)
		}
		return err
	}, nil
}

// startFloorServer starts the minimal group-commit server, and returns concurrent callers of it.
func (f *fixture) startFloorServer() (target service, callers []func() error, err error) {
	target = service{label: "floor", socketPath: filepath.Join(f.runtimeRoot, "floor.sock")}
	target.processID, err = f.startProcess(locateTool("ringlet-testbed"), floor.Command, target.socketPath, filepath.Join(f.diskRoot, "floor.log"))
	if err == nil {
		err = f.waitForSocket(target.socketPath)
	}
	for err == nil && len(callers) < concurrentCallerCount {
		client := f.openClient(target)
		callers = append(callers, func() error { return checkReply(client.Allocate(newContainerID(), netip.Addr{})) })
	}
	return target, callers, err
}

// serveEcho syncs a file in directory before each reply, unless directory is empty.
func serveEcho(path, directory string) (err error) {
	syncFile := func() error { return nil }
	if directory != "" {
		if syncFile, err = (&fixture{diskRoot: directory}).newSyncFloor(); err != nil {
			return err
		}
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return err
	}
	message := make([]byte, messageBytes)
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		for err == nil {
			if _, err = io.ReadFull(connection, message); err == nil {
				err = syncFile()
			}
			if err == nil {
				_, err = connection.Write(message)
			}
		}
		_ = connection.Close()
	}
}
