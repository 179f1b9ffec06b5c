package env

import "time"

const (
	// MaxDatagramBytes limits the frame of a datagram, so that its packet fits the minimum MTU of IPv6.
	MaxDatagramBytes = 1152
	// MaxDatagramAge is the difference between the sender's and the receiver's system time from which a datagram is dropped.
	MaxDatagramAge = 5 * time.Second
)

// DatagramSender is implemented by a Transport that can deliver a small frame without a link. Such a frame is
// authenticated and encrypted, but may be lost, duplicated or reordered.
type DatagramSender interface {
	// SendDatagram sends frame, which must not be modified afterwards, to the daemon at endpoint once the log is
	// durable up to barrier. It returns false if it cannot send that frame to that endpoint.
	SendDatagram(endpoint string, frame []byte, barrier uint64) bool
}

// DatagramHandler receives the frames of a DatagramSender on the event loop.
type DatagramHandler interface {
	HandleDatagram(frame []byte)
}
