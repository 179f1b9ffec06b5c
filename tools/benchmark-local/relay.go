package main

import (
	"bytes"
	"net"
	"time"
)

// relayConnections forwards the connections of listener to target, with delay in each direction.
func relayConnections(listener net.Listener, target string, delay time.Duration) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		outbound, err := net.Dial("tcp", target)
		if err != nil {
			_ = inbound.Close()
			continue
		}
		go copyWithDelay(outbound, inbound, delay)
		go copyWithDelay(inbound, outbound, delay)
	}
}

func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data         []byte
		deliveryTime time.Time
	}
	segments := make(chan segment, 4096)
	go func() {
		defer close(segments)
		buffer := make([]byte, 64<<10)
		for {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range segments {
		sleepUntil(next.deliveryTime)
		_, _ = destination.Write(next.data) // A failure also ends the opposite direction, which closes source.
	}
}
