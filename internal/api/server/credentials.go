package server

import "golang.org/x/sys/unix"

// GetProcessID returns the caller's process, or 0 if it is outside the PID namespace of this process.
func (c Caller) GetProcessID() (processID int) {
	if socket := c.connection.poller.socket; socket != nil {
		_ = socket.Control(func(descriptor uintptr) {
			if credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				processID = int(credentials.Pid)
			}
		})
	}
	return processID
}
