// Package transport implements env.Transport over TCP and TLS 1.3, and env.DatagramSender over UDP.
//
// On the wire a frame is its length as a uvarint, then its bytes. A frame of
// length 0 is a heartbeat.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/platform/wakeup"
)

// Loop is the part of *eventloop.Loop that this package uses.
type Loop interface {
	Post(callback func())
	PostBulk(callback func())
}

// Handler receives a Transport's events.
type Handler interface {
	env.DialHandler
	// IsBulkFrame reports whether the events of other links may overtake frame. It is called concurrently.
	IsBulkFrame(frame []byte) bool
}

// Config holds a Transport's dependencies.
type Config struct {
	// ListenAddress is HOST:PORT. A specific HOST is also the source address of
	// outgoing connections.
	ListenAddress string
	Keys          clusterkey.Keyring
	Loop          Loop
	// SyncLog blocks until the log is durable up to a barrier. It is called
	// concurrently, before every write. Any error but storage.ErrStalled fails the link.
	SyncLog func(barrier uint64) error
	// ReportRejection, if not nil, is called concurrently for each inbound
	// connection that fails its handshake.
	ReportRejection func(remote net.Addr, cause error)
	// FormatDialerLabel, if not nil, runs on the event loop. Its result, a part of a DNS name, is sent in each dial before any encryption.
	FormatDialerLabel func() string
}

// Transport owns a host's listener and links. Dial, Send and Close must be called
// on the event loop; the other methods are safe for concurrent use.
type Transport struct {
	config    Config
	listener  net.Listener
	dialer    net.Dialer
	tlsConfig atomic.Pointer[tls.Config]
	handler   Handler
	getSite   func(env.LinkID) string
	traffic   trafficCounter
	pauses    heartbeatMonitor

	handshakeLimit computeLimit

	keys atomic.Pointer[clusterkey.Keyring]
	// datagramSocket is nil unless ListenForDatagrams has succeeded.
	datagramSocket  *net.UDPConn
	unsentDatagrams *semaphore.Weighted

	started    chan struct{}
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex      sync.Mutex
	links      map[env.LinkID]*link
	lastLinkID env.LinkID
}

// Listen binds the listener. Connections wait in its backlog until Start.
func Listen(config Config) (*Transport, error) {
	t := &Transport{config: config, links: make(map[env.LinkID]*link), handshakeLimit: make(computeLimit, maxComputingHandshakeCount)}
	if err := t.SetKeys(config.Keys); err != nil {
		return nil, err
	}
	var err error
	if t.listener, t.dialer, err = openSockets(config.ListenAddress); err != nil {
		return nil, fmt.Errorf("--listen %s: %w", config.ListenAddress, err)
	}
	t.started = make(chan struct{})
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	return t, nil
}

// Address returns the bound address.
func (t *Transport) Address() net.Addr { return t.listener.Addr() }

// Start begins to accept connections, and releases the dials that have preceded it. getSite runs
// on the event loop and returns the site of a link's peer, or "" while that is unknown.
func (t *Transport) Start(handler Handler, getSite func(env.LinkID) string) {
	t.handler, t.getSite = handler, getSite
	t.startPauseDetection()
	close(t.started)
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.sendHeartbeats)
}

// AwaitStart returns true once Start has been called, or false after Shutdown.
func (t *Transport) AwaitStart() bool {
	select {
	case <-t.started:
		return true
	case <-t.lifetime.Done():
		return false
	}
}

// Shutdown closes the listener and all links, and waits for their goroutines.
// The handler receives no further event.
func (t *Transport) Shutdown() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	// In this order, a child process that has a copy of the UDP socket also delays the next Listen.
	if t.datagramSocket != nil {
		_ = t.datagramSocket.Close()
	}
	_ = t.listener.Close()
	t.goroutines.Wait()
}

// SetKeys replaces the keys, and fails the links whose peers authenticated with
// a key that is no longer accepted.
func (t *Transport) SetKeys(keys clusterkey.Keyring) error {
	tlsConfig, err := keys.NewTLSConfig()
	if err != nil {
		return err
	}
	t.tlsConfig.Store(tlsConfig)
	t.keys.Store(&keys)
	for _, current := range t.listLinks() {
		if session := current.session.Load(); session != nil {
			if err := tlsConfig.VerifyConnection(session.ConnectionState()); err != nil {
				current.fail(err)
			}
		}
	}
	return nil
}

// Dial implements env.Transport.
func (t *Transport) Dial(endpoint string, timeout time.Duration) env.LinkID {
	label := ""
	if t.config.FormatDialerLabel != nil {
		label = t.config.FormatDialerLabel()
	}
	return t.startLink(func(outbound *link) error {
		outbound.dialerLabel = label
		socket, err := dialEndpoint(outbound.lifetime, t.dialer, endpoint, timeout)
		if err != nil {
			return err
		}
		reported := make(chan struct{})
		outbound.postEvent(false, func() {
			if outbound.acceptsEvents() {
				t.handler.HandleDialAccepted(outbound.id)
			}
			close(reported)
		})
		select {
		case <-reported:
		case <-outbound.lifetime.Done():
		}
		if err := context.Cause(outbound.lifetime); err != nil {
			return errors.Join(err, socket.Close())
		}
		return outbound.serveSocket(socket, false, func(error) {})
	}).id
}

// Send implements env.Transport.
func (t *Transport) Send(id env.LinkID, frame []byte, barrier uint64) {
	if target := t.findLink(id); target != nil && !target.isClosed {
		target.enqueueFrame(frame, barrier)
	}
}

// Close implements env.Transport.
func (t *Transport) Close(id env.LinkID) {
	if target := t.findLink(id); target != nil && !target.isClosed {
		target.isClosed = true
		target.closeAfterFlush()
	}
}

// CountLinks returns the number of links, dials and handshakes in progress.
func (t *Transport) CountLinks() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.links)
}

// startLink registers a link, runs serve in a goroutine, and reports the link
// down when serve returns.
func (t *Transport) startLink(serve func(*link) error) *link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastLinkID++
	started := newLink(t, t.lastLinkID)
	if t.lifetime.Err() != nil {
		return started
	}
	t.links[started.id] = started
	t.goroutines.Go(func() {
		if !t.AwaitStart() {
			return
		}
		err := serve(started)
		started.fail(explainFailure(err))
		if errors.Is(err, errRejected) {
			t.removeLink(started.id) // The handler never saw this link.
			return
		}
		started.postEvent(false, func() {
			t.removeLink(started.id)
			if started.acceptsEvents() {
				t.handler.HandleLinkDown(started.id, context.Cause(started.lifetime))
			}
		})
	})
	return started
}

func (t *Transport) findLink(id env.LinkID) *link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.links[id]
}

func (t *Transport) removeLink(id env.LinkID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.links, id)
}

func (t *Transport) listLinks() []*link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.links))
}

// sendHeartbeats serves all links from the process's common tick.
func (t *Transport) sendHeartbeats() {
	for wakeup.AwaitTick(t.lifetime, wakeup.TickInterval) {
		t.detectPause(true)
		for _, current := range t.listLinks() {
			if socket := current.socket.Load(); socket != nil {
				socket.readDeadline.setIfNear()
				socket.writeDeadline.setIfNear()
			}
			current.sendHeartbeatIfIdle()
		}
	}
}

// explainFailure marks a closed port, and names the cause of a TLS alert. In TLS 1.3 a client learns that
// the server refused its certificate only from such an alert.
func explainFailure(err error) error {
	if operation := new(net.OpError); errors.As(err, &operation) && operation.Op == "remote error" {
		return fmt.Errorf("%w (%w)", clusterkey.ErrUnknownKey, err)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("%w (%w)", err, env.ErrNoDaemon)
	}
	return err
}
