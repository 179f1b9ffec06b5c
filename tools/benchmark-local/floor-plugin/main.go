// Command floor-plugin is the least that a Go process can do for a durable ADD or DEL: it makes the fewest
// netlink requests, while the floor server at FLOOR_SOCKET commits one record. It imports neither os nor
// fmt, whose initialization would raise the floor. Each error panics.
package main

import "syscall"

func getVariable(name string) string {
	value, _ := syscall.Getenv(name)
	return value
}

// init runs on the locked main thread, so LockOSThread starts no further thread.
func init() {
	var buffer [1024]byte
	_, err := syscall.Read(0, buffer[:])
	checkError("read the configuration", err)
	pair := vethPair{hasIPv6: getVariable("FLOOR_IPV6") == "true", hasPort: getVariable("FLOOR_PORT") == "true"}
	for _, digit := range getVariable("FLOOR_INDEX") {
		pair.index = 10*pair.index + uint32(digit-'0')
	}
	isAddition := getVariable("CNI_COMMAND") == "ADD"
	if !isAddition {
		pair.openSockets(getVariable("CNI_NETNS"))
		pair.updatePort(false)
		pair.deleteLinks()
	}
	socket, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	checkError("open a socket", err)
	checkError("connect", syscall.Connect(socket, &syscall.SockaddrUnix{Name: getVariable("FLOOR_SOCKET")}))
	_, err = syscall.Write(socket, []byte("commit"))
	checkError("send the request", err)
	if isAddition {
		pair.openSockets(getVariable("CNI_NETNS"))
		pair.createLinks()
	}
	count, err := syscall.Read(socket, buffer[:])
	checkError("read the reply", err)
	if count == 0 {
		panic("the floor server closed the connection without a reply")
	}
	if isAddition {
		pair.configureAddresses()
		pair.updatePort(true)
	}
	_, err = syscall.Write(1, []byte("{}\n"))
	checkError("write the result", err)
	syscall.Exit(0)
}

func main() {}
