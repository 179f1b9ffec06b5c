package daemon

import (
	"context"
	"net"
	"os"
	"time"
)

const (
	// startLookupTimeout limits the name resolution that the default of Advertise
	// needs at start. watchEndpoint corrects the result after a slower one.
	startLookupTimeout = time.Second
	watchLookupTimeout = 30 * time.Second
	// endpointCheckInterval is the time between route lookups, each of three system calls.
	endpointCheckInterval = 2 * time.Second
)

// seedRoute is the local address of the route to target, a seed's IP:PORT. It is zero without a route.
type seedRoute struct {
	source net.IP
	target string
}

// selectEndpoint returns the HOST:PORT that peers dial to reach a listener bound to address.
func (i *instance) selectEndpoint(address net.Addr) (string, error) {
	if i.config.Advertise != "" {
		return i.config.Advertise, nil
	}
	host, port, err := net.SplitHostPort(address.String())
	if err != nil || !net.ParseIP(host).IsUnspecified() {
		return address.String(), err
	}
	if i.seedRoute.source == nil {
		i.seedRoute = findSeedRoute(i.lifetime, startLookupTimeout, i.config.Seeds)
	}
	if len(i.config.Seeds) > 0 {
		i.goroutines.Go(i.watchEndpoint)
	}
	if host = i.seedRoute.source.String(); i.seedRoute.source == nil {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, port), err
}

// watchEndpoint closes i.moved once the route to the seeds has another source address.
func (i *instance) watchEndpoint() {
	for current := i.seedRoute; ; {
		select {
		case <-i.lifetime.Done():
			return
		case <-time.After(endpointCheckInterval):
		}
		next := findSeedRoute(i.lifetime, watchLookupTimeout, []string{current.target})
		if !next.source.Equal(current.source) || next.source == nil {
			next = findSeedRoute(i.lifetime, watchLookupTimeout, i.config.Seeds)
		}
		// A host without a route keeps its endpoint, and one that still has its address keeps that.
		if next.source != nil && !next.source.IsLoopback() && !isLocalAddress(current.source) {
			i.nextSeedRoute = next
			close(i.moved)
			return
		}
		if next.source != nil {
			current.target = next.target
		}
	}
}

// isLocalAddress reports whether peers can still reach the host at address.
func isLocalAddress(address net.IP) bool {
	if address == nil || address.IsLoopback() {
		return false
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: address})
	if err == nil {
		_ = socket.Close()
	}
	return err == nil
}

// findSeedRoute returns a loopback route only if no seed has another one.
func findSeedRoute(ctx context.Context, timeout time.Duration, seeds []string) (route seedRoute) {
	deadline, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, seed := range seeds {
		// Connecting a UDP socket selects a route and sends nothing.
		socket, err := new(net.Dialer).DialContext(deadline, "udp", seed)
		if err != nil {
			continue
		}
		local, _ := socket.LocalAddr().(*net.UDPAddr)
		route = seedRoute{local.IP, socket.RemoteAddr().String()}
		_ = socket.Close()
		if !local.IP.IsLoopback() {
			break
		}
	}
	return route
}
