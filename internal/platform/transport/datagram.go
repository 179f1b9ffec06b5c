package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlet/internal/core/env"
)

// The plaintext of a datagram is the sender's Unix time in microseconds, then the frame.
const (
	timestampBytes = 8
	// maxUnsentDatagramCount limits the datagrams that wait for the log or the socket.
	maxUnsentDatagramCount = 1024
	// maxUnhandledDatagramCount limits those that wait for the event loop. The kernel drops what its buffer cannot hold.
	maxUnhandledDatagramCount = 64
)

// computeDatagramAddress returns the UDP address of the daemon with the TCP address endpoint.
// It has the next port, because by default VXLAN has the same one.
func computeDatagramAddress(endpoint netip.AddrPort) (address netip.AddrPort, isValid bool) {
	return netip.AddrPortFrom(endpoint.Addr(), endpoint.Port()+1), endpoint.Port() < math.MaxUint16
}

// ListenForDatagrams binds the UDP port, unless that is reservedPort. It must precede SendDatagram. After an
// error the transport works without datagrams.
func (t *Transport) ListenForDatagrams(handler env.DatagramHandler, reservedPort uint16) error {
	address, isValid := computeDatagramAddress(t.listener.Addr().(*net.TCPAddr).AddrPort())
	if !isValid || address.Port() == reservedPort {
		return fmt.Errorf("the UDP port after that of %s is reserved or does not exist", t.listener.Addr())
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	t.datagramSocket, t.unsentDatagrams = socket, semaphore.NewWeighted(maxUnsentDatagramCount)
	boundAt := time.Now()
	t.goroutines.Go(func() {
		if t.AwaitStart() {
			t.readDatagrams(handler, boundAt)
		}
	})
	return nil
}

// SendDatagram implements env.DatagramSender. It resolves no DNS name.
func (t *Transport) SendDatagram(endpoint string, frame []byte, barrier uint64) bool {
	parsed, err := netip.ParseAddrPort(endpoint)
	address, isValid := computeDatagramAddress(parsed)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil || !isValid || len(frame) > env.MaxDatagramBytes || t.lifetime.Err() != nil || t.datagramSocket == nil || !t.unsentDatagrams.TryAcquire(1) {
		return false
	}
	t.goroutines.Go(func() {
		defer t.unsentDatagrams.Release(1)
		if t.AwaitStart() && t.config.SyncLog(barrier) == nil {
			t.writeDatagram(address, frame, time.Now())
		}
	})
	return true
}

// writeDatagram treats a failure as a lost packet.
func (t *Transport) writeDatagram(address netip.AddrPort, frame []byte, sentAt time.Time) {
	plaintext := binary.LittleEndian.AppendUint64(make([]byte, 0, timestampBytes+len(frame)), uint64(sentAt.UnixMicro()))
	if datagram, err := t.keys.Load().SealDatagram(append(plaintext, frame...)); err == nil {
		count, _ := t.datagramSocket.WriteToUDPAddrPort(datagram, address)
		t.traffic.sent.Add(uint64(max(0, count)))
		t.traffic.sentFrames.Add(1)
	}
}

func (t *Transport) readDatagrams(handler env.DatagramHandler, boundAt time.Time) {
	buffer, unhandled := make([]byte, bufferBytes), semaphore.NewWeighted(maxUnhandledDatagramCount)
	for {
		count, readErr := t.datagramSocket.Read(buffer)
		if errors.Is(readErr, net.ErrClosed) {
			return
		}
		t.traffic.received.Add(uint64(count))
		plaintext, err := t.keys.Load().OpenDatagram(buffer[:count])
		if err != nil || len(plaintext) < timestampBytes {
			continue
		}
		if unhandled.Acquire(t.lifetime, 1) != nil {
			return
		}
		t.detectPause(false)
		t.config.Loop.Post(func() {
			defer unhandled.Release(1)
			// The handler recognizes a replay of the recent frames, but not of those that an earlier process has received.
			sentAt := time.UnixMicro(int64(binary.LittleEndian.Uint64(plaintext)))
			maxAge := min(env.MaxDatagramAge, time.Since(boundAt))
			if age := time.Since(sentAt); age <= maxAge && age > -env.MaxDatagramAge && t.lifetime.Err() == nil {
				handler.HandleDatagram(plaintext[timestampBytes:])
			}
		})
	}
}
