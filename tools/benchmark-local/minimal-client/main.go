// Command minimal-client sends $REQUEST to the Unix socket $SOCKET and prints the
// reply. Its run time is the floor of every Go executable that calls the daemon.
package main

import "syscall"

func main() {
	if err := forwardRequest(); err != nil {
		panic(err)
	}
}

func forwardRequest() error {
	path, _ := syscall.Getenv("SOCKET")
	request, _ := syscall.Getenv("REQUEST")
	socket, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	if err := syscall.Connect(socket, &syscall.SockaddrUnix{Name: path}); err != nil {
		return err
	}
	if _, err := syscall.Write(socket, []byte(request)); err != nil {
		return err
	}
	// The daemon sends an allocation's reply in one write.
	var reply [512]byte
	byteCount, err := syscall.Read(socket, reply[:])
	if err == nil {
		_, err = syscall.Write(syscall.Stdout, reply[:byteCount])
	}
	return err
}
