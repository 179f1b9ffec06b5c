package server

// growStack(0) gives a new goroutine the 16 KiB of stack that an allocation needs, in one
// step and while it has few frames. The runtime would otherwise copy it up to three times,
// at ever greater depth. The frame is reserved but never written. See journal/http-server.md.
//
//go:noinline
func growStack(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [8 << 10]byte
	return frame[index]
}
