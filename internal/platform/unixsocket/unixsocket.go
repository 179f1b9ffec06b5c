// Package unixsocket identifies the process behind a Unix socket.
package unixsocket

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadListenerPID returns the process that listens on a Unix socket.
func ReadListenerPID(path string) (int, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(descriptor) }()
	if err := unix.Connect(descriptor, &unix.SockaddrUnix{Name: path}); err != nil {
		return 0, fmt.Errorf("connect to %s: %w", path, err)
	}
	credentials, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	}
	return int(credentials.Pid), nil
}
