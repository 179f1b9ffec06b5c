package network

import (
	"sync"
	"time"
)

const (
	// A packet on a depot's link carries packetBytes, and packetOverheadBytes of IP and TCP headers.
	packetBytes         = 1448
	packetOverheadBytes = 52
)

// depotLink is one direction of the link that all hosts of a depot share.
type depotLink struct {
	kilobitsPerSecond int

	mutex  sync.Mutex
	idleAt time.Time
}

// transmitPacket returns once the link has carried the earlier packets and byteCount further bytes.
// Each connection has one packet waiting at most, so they share the link equally.
func (l *depotLink) transmitPacket(byteCount int) {
	duration := time.Duration(byteCount+packetOverheadBytes) * 8 * time.Millisecond / time.Duration(l.kilobitsPerSecond)
	l.mutex.Lock()
	if now := time.Now(); l.idleAt.Before(now) {
		l.idleAt = now
	}
	l.idleAt = l.idleAt.Add(duration)
	sentAt := l.idleAt
	l.mutex.Unlock()
	time.Sleep(time.Until(sentAt))
}

// depotLinks holds both directions of a depot's link.
type depotLinks struct{ outbound, inbound depotLink }
