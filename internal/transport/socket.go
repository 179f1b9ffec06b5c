package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"ringlet/internal/env"
)

// openSockets returns a listener on address and a dialer with the same source address.
func openSockets(address string) (net.Listener, net.Dialer, error) {
	// Accepted sockets inherit the listener's options. Heartbeats replace TCP keep-alive.
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: setSocketOptions}
	listenConfig.SetMultipathTCP(false) // MPTCP sockets do not support TCP_USER_TIMEOUT.
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, net.Dialer{}, err
	}
	dialer := net.Dialer{Timeout: env.DialTimeout, KeepAlive: -1, Control: setSocketOptions}
	if local, ok := listener.Addr().(*net.TCPAddr); ok && !local.IP.IsUnspecified() {
		dialer.LocalAddr = &net.TCPAddr{IP: local.IP, Zone: local.Zone}
	}
	return listener, dialer, nil
}

func setSocketOptions(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	controlErr := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			// Without this limit, TCP's exponential retransmission back-off would
			// delay convergence after a split by up to the length of the split.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(env.AcknowledgementTimeout.Milliseconds())),
			// Binding a source address must not reserve a port for all destinations.
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		)
	})
	return errors.Join(controlErr, optionErr)
}
