package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/wakeup"
)

const (
	// maxQueuedBytes limits a link's unsent frames. It exceeds the encoding of a
	// ring of a million ranges.
	maxQueuedBytes = 16 << 20
	// maxUnhandledBytes limits the frames that a link has read and the event loop
	// has not yet handled, apart from one frame of any size.
	maxUnhandledBytes = 32 << 10
	// frameOverheadBytes is charged per frame against both limits.
	frameOverheadBytes = 64
	bufferBytes        = 2048
	// maxRecordBytes is the largest payload of one TLS record.
	maxRecordBytes = 16 << 10
	// serverNameSuffix follows the dialer's label in the TLS server name, which a peer can read even if the keys differ.
	serverNameSuffix = ".ringlet.invalid"
)

var errClosed = errors.New("link closed locally")

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxRecordBytes) }}

type link struct {
	transport *Transport
	id        env.LinkID
	lifetime  context.Context
	fail      context.CancelCauseFunc
	// socket is nil until the connection is accepted.
	socket atomic.Pointer[countedConn]
	// session is nil until the handshake completes.
	session atomic.Pointer[tls.Conn]
	// isClosed records a call of Transport.Close. Only the event loop uses it.
	isClosed bool
	// dialerLabel is that of Config.FormatDialerLabel. Only the link's reading goroutine uses it.
	dialerLabel string
	// bulkEventCount counts the link's events that wait in the event loop's bulk queue.
	bulkEventCount atomic.Int32

	mutex       sync.Mutex
	queue       [][]byte
	queuedBytes int
	barrier     uint64
	isDraining  bool
	// queuedTick is the number of the tick in which the last frame was queued.
	queuedTick int64
	wakeWriter chan struct{}
}

func newLink(transport *Transport, id env.LinkID) *link {
	l := &link{transport: transport, id: id, wakeWriter: make(chan struct{}, 1), queuedTick: wakeup.CountTicks()}
	l.lifetime, l.fail = context.WithCancelCause(transport.lifetime)
	return l
}

func (l *link) acceptsEvents() bool { return !l.isClosed && l.transport.lifetime.Err() == nil }

// postEvent runs callback on the event loop, after the link's earlier events and the
// report of any pause before it. Only the link's reading goroutine may call it.
func (l *link) postEvent(isBulk bool, callback func()) {
	l.transport.detectPause(false)
	if !isBulk && l.bulkEventCount.Load() == 0 {
		l.transport.config.Loop.Post(callback)
		return
	}
	l.bulkEventCount.Add(1)
	l.transport.config.Loop.PostBulk(func() {
		l.bulkEventCount.Add(-1)
		callback()
	})
}

// serveSocket authenticates the peer, passes the outcome to reportHandshake, and
// then transfers frames until the link fails.
func (l *link) serveSocket(socket net.Conn, inbound bool, reportHandshake func(error)) error {
	context.AfterFunc(l.lifetime, func() { _ = socket.Close() })
	counted := &countedConn{Conn: wakeup.WrapSocket(socket.(*net.TCPConn)), counter: &l.transport.traffic}
	counted.readDeadline.setDeadline, counted.writeDeadline.setDeadline = socket.SetReadDeadline, socket.SetWriteDeadline
	l.socket.Store(counted)
	session, err := l.authenticatePeer(counted, inbound)
	reportHandshake(err)
	if err != nil && inbound {
		return errRejected
	} else if err != nil {
		return err
	}
	l.postEvent(false, func() {
		if l.acceptsEvents() {
			l.transport.handler.HandleLinkUp(l.id, inbound)
		}
	})
	l.transport.goroutines.Go(func() {
		if err := l.writeFrames(session); err != nil {
			l.fail(err)
		}
	})
	return l.readFrames(session, counted)
}

func (l *link) authenticatePeer(socket net.Conn, inbound bool) (session *tls.Conn, err error) {
	if inbound {
		limited := &limitedConn{Conn: socket}
		session = tls.Server(limited, l.transport.tlsConfig.Load())
		err = limited.runHandshake(l.transport.handshakeLimit, session.Handshake)
		l.dialerLabel = strings.TrimSuffix(session.ConnectionState().ServerName, serverNameSuffix)
	} else {
		config := l.transport.tlsConfig.Load()
		if l.dialerLabel != "" {
			config = config.Clone()
			config.ServerName = l.dialerLabel + serverNameSuffix
		}
		session = tls.Client(socket, config)
		err = session.Handshake()
	}
	if err != nil {
		return nil, err
	}
	l.session.Store(session)
	// SetKeys may have removed the peer's key during the handshake.
	return session, l.transport.tlsConfig.Load().VerifyConnection(session.ConnectionState())
}

func (l *link) readFrames(session *tls.Conn, counted *countedConn) error {
	reader := bufio.NewReaderSize(session, bufferBytes)
	unhandled := semaphore.NewWeighted(maxUnhandledBytes)
	for {
		length, err := binary.ReadUvarint(reader)
		switch {
		case err != nil:
			return err
		case length == 0:
			continue
		case length > env.MaxFrameBytes:
			return fmt.Errorf("the peer sent a frame of %d bytes; the limit is %d", length, env.MaxFrameBytes)
		}
		weight := min(int64(length)+frameOverheadBytes, maxUnhandledBytes)
		if err := unhandled.Acquire(l.lifetime, weight); err != nil {
			return err
		}
		frame := make([]byte, length)
		if _, err := io.ReadFull(reader, frame); err != nil {
			return err
		}
		l.postEvent(l.transport.handler.IsBulkFrame(frame), func() {
			defer unhandled.Release(weight)
			if l.acceptsEvents() {
				l.transport.handler.HandleFrame(l.id, frame)
				if !counted.hasSite() {
					counted.setSite(l.transport.getSite(l.id))
				}
			}
		})
	}
}

func (l *link) enqueueFrame(frame []byte, barrier uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queuedBytes += len(frame) + frameOverheadBytes
	switch {
	case l.lifetime.Err() != nil:
		// A link delivers a prefix of its frames, so none may follow a dropped one.
	case len(frame) > env.MaxFrameBytes:
		l.fail(fmt.Errorf("a frame of %d bytes exceeds the limit of %d", len(frame), env.MaxFrameBytes))
	case l.queuedBytes > maxQueuedBytes:
		l.fail(fmt.Errorf("the peer reads too slowly: more than %d bytes are queued", maxQueuedBytes))
	default:
		l.queue, l.queuedTick = append(l.queue, frame), wakeup.CountTicks()
		l.barrier = max(l.barrier, barrier)
		l.signalWriter()
	}
}

// sendHeartbeatIfIdle must run at each tick. Any frame shows the peer as much as a heartbeat does.
func (l *link) sendHeartbeatIfIdle() {
	l.mutex.Lock()
	idleTickCount := wakeup.CountTicks() - l.queuedTick
	l.mutex.Unlock()
	if l.session.Load() != nil && idleTickCount >= int64(env.HeartbeatInterval/wakeup.TickInterval) {
		l.enqueueFrame(nil, 0)
	}
}

func (l *link) closeAfterFlush() {
	if l.session.Load() == nil {
		l.fail(errClosed)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDraining = true
	l.signalWriter()
}

func (l *link) signalWriter() {
	wakeup.SendSignal(l.wakeWriter)
}

func (l *link) writeFrames(session *tls.Conn) error {
	for {
		select {
		case <-l.lifetime.Done():
			return nil
		case <-l.wakeWriter:
		}
		l.mutex.Lock()
		frames, barrier, isDraining := l.queue, l.barrier, l.isDraining
		l.queue, l.queuedBytes = nil, 0
		l.mutex.Unlock()

		if err := l.awaitBarrier(barrier); err != nil {
			return fmt.Errorf("sync the log before sending: %w", err)
		}
		if err := writeBatch(session, frames); err != nil {
			return err
		}
		l.transport.traffic.sentFrames.Add(uint64(len(frames)))
		if isDraining {
			return l.awaitPeerClose(session)
		}
	}
}

// awaitBarrier outlasts a stall of the log, until the peer misses the heartbeats and closes the link.
// A lack of processor time also stalls the log, and replacing every link would prolong that.
func (l *link) awaitBarrier(barrier uint64) error {
	for {
		err := l.transport.config.SyncLog(barrier)
		if !errors.Is(err, storage.ErrStalled) {
			return err
		}
		select {
		case <-l.lifetime.Done():
			return err
		case <-time.After(env.StallRetryDelay):
		}
	}
}

// awaitPeerClose half-closes the link. Closing a socket with unread input would
// send a reset, which could discard the last frames before the peer reads them.
func (l *link) awaitPeerClose(session *tls.Conn) error {
	if err := session.CloseWrite(); err != nil {
		return err
	}
	select {
	case <-l.lifetime.Done():
	case <-time.After(env.IdleTimeout):
	}
	return errClosed
}

// writeBatch packs frames into as few TLS records as possible.
func writeBatch(session io.Writer, frames [][]byte) error {
	writer, _ := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(session)
	defer writer.Reset(nil)
	for _, frame := range frames {
		// A bufio.Writer keeps its first error, and Flush returns it.
		_, _ = writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(frame))))
		_, _ = writer.Write(frame)
	}
	return writer.Flush()
}
