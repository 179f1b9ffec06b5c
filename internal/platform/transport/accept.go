package transport

import (
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// Limits on inbound connections. They bound the memory and CPU that hosts
// without the cluster key can consume.
const (
	maxLinkCount        = 1024
	maxHandshakeCount   = 256
	maxAcceptsPerSecond = 1000
	// minHandshakeTime is how long a handshake may hold its slot before a newer
	// connection evicts it.
	minHandshakeTime = time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

var (
	errRejected = errors.New("inbound handshake failed")
	errEvicted  = fmt.Errorf("evicted by the limit of %d concurrent handshakes", maxHandshakeCount)
)

type rejectionError struct {
	error
	dialerLabel string
}

func (e rejectionError) Unwrap() error { return e.error }

// GetDialerLabel returns the unauthenticated label of a rejected connection, or "".
func GetDialerLabel(rejectionCause error) string {
	var rejection rejectionError
	errors.As(rejectionCause, &rejection)
	return rejection.dialerLabel
}

type handshakeSlot struct {
	abort     func(cause error)
	startedAt time.Time
	finished  chan struct{}
}

func (t *Transport) acceptConnections() {
	limiter := rate.NewLimiter(maxAcceptsPerSecond, maxHandshakeCount/8)
	slots := make([]handshakeSlot, maxHandshakeCount)
	for index := 0; limiter.Wait(t.lifetime) == nil; index = (index + 1) % len(slots) {
		socket, err := t.listener.Accept()
		if err != nil {
			// Either Shutdown has run, or the process is out of file descriptors.
			select {
			case <-t.lifetime.Done():
			case <-time.After(acceptRetryDelay):
			}
			continue
		}
		t.awaitAcceptDelay()
		// While handshakes queue for a processor, new connections stay in the kernel's backlog.
		t.handshakeLimit.acquirePermit()
		t.handshakeLimit.releasePermit()
		slots[index].evictHandshake()
		if t.CountLinks() >= maxLinkCount || t.lifetime.Err() != nil || isAbandoned(socket) {
			_ = socket.Close()
			continue
		}
		finished := make(chan struct{})
		accepted := t.startLink(func(inbound *link) error {
			return inbound.serveSocket(socket, true, func(err error) {
				close(finished)
				if err != nil && t.config.ReportRejection != nil && t.lifetime.Err() == nil {
					t.config.ReportRejection(socket.RemoteAddr(), rejectionError{explainFailure(err), inbound.dialerLabel})
				}
			})
		})
		slots[index] = handshakeSlot{accepted.fail, time.Now(), finished}
	}
}

// isAbandoned reports whether the dialer has closed socket while it waited in the backlog. An overloaded
// host would otherwise spend all its time on such handshakes, and every dialer behind them would time out too.
func isAbandoned(socket net.Conn) (isClosed bool) {
	connection, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return false
	}
	raw, err := connection.SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		isClosed = readyCount > 0
	}) == nil && isClosed
}

// evictHandshake returns once the slot's handshake has finished or been aborted.
func (s handshakeSlot) evictHandshake() {
	if s.finished == nil {
		return
	}
	select {
	case <-s.finished:
	case <-time.After(minHandshakeTime - time.Since(s.startedAt)):
	}
	select {
	case <-s.finished:
	default:
		s.abort(errEvicted)
	}
}
