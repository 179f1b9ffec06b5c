package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// resolveTimeout lets the resolver pass two silent nameservers, at 5 s each.
	resolveTimeout = 15 * time.Second
	// attemptDelay separates the dials to the addresses of one name, as in RFC 8305.
	attemptDelay = 250 * time.Millisecond
	// maxAttemptCount limits the addresses that one dial tries.
	maxAttemptCount = 8
)

// Resolve implements env.Resolver.
func (t *Transport) Resolve(endpoint string, done func(addresses []string, err error)) {
	t.goroutines.Go(func() {
		addresses, err := resolveEndpoint(t.lifetime, t.dialer, endpoint)
		if t.lifetime.Err() == nil {
			t.config.Loop.Post(func() { done(addresses, err) })
		}
	})
}

// resolveEndpoint returns the addresses of endpoint in one family, so that a
// dual-stack host counts once: that of the dialer's source address, or else IPv4 if there is any.
func resolveEndpoint(ctx context.Context, dialer net.Dialer, endpoint string) ([]string, error) {
	host, port, err := net.SplitHostPort(endpoint)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	found, err := dialer.Resolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, fmt.Errorf("DNS failed: %w", err)
	}
	isIPv4 := func(address netip.Addr) bool { return address.Unmap().Is4() }
	usesIPv4 := slices.ContainsFunc(found, isIPv4)
	if source, isBound := dialer.LocalAddr.(*net.TCPAddr); isBound {
		usesIPv4 = source.IP.To4() != nil
	}
	var addresses []string
	for _, address := range found {
		if isIPv4(address) == usesIPv4 {
			addresses = append(addresses, net.JoinHostPort(address.Unmap().String(), port))
		}
	}
	if len(addresses) == 0 {
		return nil, fmt.Errorf("DNS has no address for %s in the family of the --listen address %s", host, dialer.LocalAddr)
	}
	return addresses, nil
}

// dialEndpoint connects to any address of endpoint. The time for DNS does not
// count against timeout, and a dead address costs only attemptDelay.
func dialEndpoint(ctx context.Context, dialer net.Dialer, endpoint string, timeout time.Duration) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(endpoint); err == nil {
		return dialSocket(ctx, dialer, endpoint, timeout)
	}
	addresses, err := resolveEndpoint(ctx, dialer, endpoint)
	if err != nil {
		return nil, err
	}
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	addresses = addresses[:min(len(addresses), maxAttemptCount)]
	type attempt struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan attempt)
	for index, address := range addresses {
		go func() {
			var result attempt
			select {
			case <-time.After(attemptDelay * time.Duration(index)):
				result.socket, result.err = dialSocket(ctx, dialer, address, timeout)
			case <-ctx.Done():
				result.err = context.Cause(ctx)
			}
			attempts <- result
		}()
	}
	var first net.Conn
	for range addresses {
		switch result := <-attempts; {
		case result.err != nil:
			err = result.err
		case first == nil:
			first = result.socket
			cancel()
		default:
			_ = result.socket.Close()
		}
	}
	if first == nil {
		return nil, err
	}
	return first, nil
}
