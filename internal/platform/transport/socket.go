package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/core/env"
)

// openSockets returns a listener on address and a dialer with the same source address.
func openSockets(address string) (net.Listener, net.Dialer, error) {
	// Accepted sockets inherit the listener's options. Heartbeats replace TCP keep-alive.
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, socket syscall.RawConn) error {
		return setSocketOptions(socket, env.AcknowledgementTimeout)
	}}
	listenConfig.SetMultipathTCP(false) // MPTCP sockets do not support TCP_USER_TIMEOUT.
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	// Until its exec, a child process has a copy of a listener that this process has just closed.
	const bindTimeout, bindRetryDelay = time.Second, 5 * time.Millisecond
	for deadline := time.Now().Add(bindTimeout); errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(deadline); {
		time.Sleep(bindRetryDelay)
		listener, err = listenConfig.Listen(context.Background(), "tcp", address)
	}
	if err != nil {
		return nil, net.Dialer{}, err
	}
	dialer := net.Dialer{KeepAlive: -1}
	if local, ok := listener.Addr().(*net.TCPAddr); ok && !local.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	return listener, dialer, nil
}

// dialSocket connects to endpoint within timeout. Dialer.Timeout would also
// fail a connection that the kernel completed while this process had no processor,
// and the overlay would take an overloaded machine for a cut.
func dialSocket(ctx context.Context, dialer net.Dialer, endpoint string, timeout time.Duration) (net.Conn, error) {
	var pending atomic.Pointer[syscall.RawConn]
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		pending.Store(&socket)
		// The acknowledgement timeout would also end the connection attempt.
		return setSocketOptions(socket, 0)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() {
		if socket := pending.Load(); socket == nil || !isConnected(*socket) {
			cancel(os.ErrDeadlineExceeded)
		}
	})
	defer timer.Stop()
	socket, err := dialer.DialContext(ctx, "tcp", endpoint)
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("dial tcp %s: %w", endpoint, context.Cause(ctx))
	}
	if err != nil {
		return nil, err
	}
	if err := setSocketOptions(*pending.Load(), env.AcknowledgementTimeout); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

func isConnected(socket syscall.RawConn) bool {
	var peerErr error
	controlErr := socket.Control(func(descriptor uintptr) { _, peerErr = unix.Getpeername(int(descriptor)) })
	return controlErr == nil && peerErr == nil
}

func setSocketOptions(socket syscall.RawConn, acknowledgementTimeout time.Duration) error {
	var optionErr error
	controlErr := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			// Without this limit, TCP's exponential retransmission back-off would
			// delay convergence after a split by up to the length of the split.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds())),
			// Binding a source address must not reserve a port for all destinations.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		)
	})
	return errors.Join(controlErr, optionErr)
}
