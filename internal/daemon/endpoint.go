package daemon

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"ringlet/internal/platform/hostnetwork"
)

const (
	// startLookupTimeout limits the name resolution that the default of Advertise
	// needs at start. watchEndpoint corrects the result after a slower one.
	startLookupTimeout = time.Second
	// restartLookupTimeout applies instead if the host still has the address that it advertised before.
	restartLookupTimeout = 20 * time.Millisecond
	watchLookupTimeout   = 30 * time.Second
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
		i.seedRoute = i.findFirstSeedRoute()
	}
	if len(i.config.Seeds) > 0 {
		i.lacksAddress = !isLocalAddress(i.seedRoute.source)
		i.goroutines.Go(i.watchEndpoint)
	}
	if host = i.seedRoute.source.String(); i.seedRoute.source == nil {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, port), err
}

// isEndpointAlias reports whether the daemon has started before its machine got the address of endpoint.
func (i *instance) isEndpointAlias(endpoint string) bool {
	host, port, _ := net.SplitHostPort(endpoint)
	_, ownPort, _ := net.SplitHostPort(i.endpoint)
	return i.lacksAddress && port == ownPort && isLocalAddress(net.ParseIP(host))
}

func (i *instance) getSavedAddressPath() string {
	return filepath.Join(i.config.Storage.DataDirectory, "advertised-address")
}

// loadSavedAddress returns nil if the file is missing or damaged.
func (i *instance) loadSavedAddress() net.IP {
	contents, _ := os.ReadFile(i.getSavedAddressPath())
	return net.ParseIP(string(contents))
}

// findFirstSeedRoute makes a restart independent of DNS.
func (i *instance) findFirstSeedRoute() seedRoute {
	saved := i.loadSavedAddress()
	if len(i.config.Seeds) == 0 || !isLocalAddress(saved) {
		return findSeedRoute(i.lifetime, startLookupTimeout, i.config.Seeds)
	}
	route := findSeedRoute(i.lifetime, restartLookupTimeout, i.config.Seeds)
	if route.source == nil || route.source.IsLoopback() {
		return seedRoute{source: saved}
	}
	return route
}

// watchEndpoint closes i.moved once the route to the seeds has another source address.
func (i *instance) watchEndpoint() {
	if source := i.seedRoute.source; isLocalAddress(source) && !source.Equal(i.loadSavedAddress()) {
		path := i.getSavedAddressPath()
		if err := renameio.WriteFile(path, []byte(source.String()), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
			i.logger.Warn("cannot save the advertised address, so a restart needs DNS", "error", err)
		}
	}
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
		if (next.source == nil || next.source.IsLoopback()) && i.lacksAddress {
			if saved := i.loadSavedAddress(); isLocalAddress(saved) {
				next = seedRoute{source: saved}
			}
		}
		// A host without a route keeps its endpoint, and one that still has its address keeps that.
		if next.source != nil && !next.source.IsLoopback() && !next.source.Equal(current.source) && !isLocalAddress(current.source) {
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
	parsed, isValid := netip.AddrFromSlice(address)
	return isValid && !address.IsLoopback() && !hostnetwork.HasLostAddress(parsed)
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
