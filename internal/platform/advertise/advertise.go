// Package advertise selects the endpoint that peers dial, and detects a change of the host's address.
package advertise

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"ringlet/internal/platform/hostnetwork"
	"ringlet/internal/platform/wakeup"
)

const (
	// startLookupTimeout limits the name resolution that the default of --advertise
	// needs at start. AwaitMove corrects the result after a slower one.
	startLookupTimeout = time.Second
	// restartLookupTimeout applies instead if the host still has the address that it advertised before.
	restartLookupTimeout = 20 * time.Millisecond
	watchLookupTimeout   = 30 * time.Second
	// endpointCheckInterval is the time between route lookups, each of three system calls.
	endpointCheckInterval = 2 * time.Second
)

// SeedRoute is the local address of the route to target, a seed's IP:PORT. It is zero without a route.
type SeedRoute struct {
	Source net.IP
	target string
}

// Selector holds the endpoint of one listener.
type Selector struct {
	// Configured is --advertise, or "".
	Configured    string
	Seeds         []string
	DataDirectory string
	// Route is the result of an earlier Selector's AwaitMove, or zero.
	Route SeedRoute

	// Endpoint is the HOST:PORT that peers dial, once SelectEndpoint has returned.
	Endpoint string
	// LacksAddress means that Endpoint is a fallback, because the machine had no route to a seed at the start.
	LacksAddress bool
	followsSeeds bool
}

// SelectEndpoint sets Endpoint for a listener that is bound to address.
func (s *Selector) SelectEndpoint(ctx context.Context, address net.Addr) error {
	if s.Configured != "" {
		s.Endpoint = s.Configured
		return nil
	}
	host, port, err := net.SplitHostPort(address.String())
	if err != nil || !net.ParseIP(host).IsUnspecified() {
		s.Endpoint = address.String()
		return err
	}
	if s.Route.Source == nil {
		s.Route = s.findFirstSeedRoute(ctx)
	}
	s.followsSeeds = len(s.Seeds) > 0
	s.LacksAddress = s.followsSeeds && !isLocalAddress(s.Route.Source)
	if host = s.Route.Source.String(); s.Route.Source == nil {
		host, err = os.Hostname()
	}
	s.Endpoint = net.JoinHostPort(host, port)
	return err
}

// IsAlias reports whether the daemon has started before its machine got the address of endpoint.
func (s *Selector) IsAlias(endpoint string) bool {
	host, port, _ := net.SplitHostPort(endpoint)
	_, ownPort, _ := net.SplitHostPort(s.Endpoint)
	return s.LacksAddress && port == ownPort && isLocalAddress(net.ParseIP(host))
}

func (s *Selector) getSavedAddressPath() string {
	return filepath.Join(s.DataDirectory, "advertised-address")
}

// loadSavedAddress returns nil if the file is missing or damaged.
func (s *Selector) loadSavedAddress() net.IP {
	contents, _ := os.ReadFile(s.getSavedAddressPath())
	return net.ParseIP(string(contents))
}

// findFirstSeedRoute makes a restart independent of DNS.
func (s *Selector) findFirstSeedRoute(ctx context.Context) SeedRoute {
	saved := s.loadSavedAddress()
	if len(s.Seeds) == 0 || !isLocalAddress(saved) {
		return findSeedRoute(ctx, startLookupTimeout, s.Seeds)
	}
	route := findSeedRoute(ctx, restartLookupTimeout, s.Seeds)
	if route.Source == nil || route.Source.IsLoopback() {
		return SeedRoute{Source: saved}
	}
	return route
}

// AwaitMove returns the route to the seeds once it has another source address. It returns
// the zero route when ctx ends, and at once if Endpoint does not depend on that route.
func (s *Selector) AwaitMove(ctx context.Context, logger *slog.Logger) SeedRoute {
	if !s.followsSeeds {
		return SeedRoute{}
	}
	if source := s.Route.Source; isLocalAddress(source) && !source.Equal(s.loadSavedAddress()) {
		path := s.getSavedAddressPath()
		if err := renameio.WriteFile(path, []byte(source.String()), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
			logger.Warn("cannot save the advertised address, so a restart needs DNS", "error", err)
		}
	}
	for current := s.Route; ; {
		if !wakeup.AwaitTick(ctx, endpointCheckInterval) {
			return SeedRoute{}
		}
		next := findSeedRoute(ctx, watchLookupTimeout, []string{current.target})
		if !next.Source.Equal(current.Source) || next.Source == nil {
			next = findSeedRoute(ctx, watchLookupTimeout, s.Seeds)
		}
		if (next.Source == nil || next.Source.IsLoopback()) && s.LacksAddress {
			if saved := s.loadSavedAddress(); isLocalAddress(saved) {
				next = SeedRoute{Source: saved}
			}
		}
		// A host without a route keeps its endpoint, and one that still has its address keeps that.
		if next.Source != nil && !next.Source.IsLoopback() && !next.Source.Equal(current.Source) && !isLocalAddress(current.Source) {
			return next
		}
		if next.Source != nil {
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
func findSeedRoute(ctx context.Context, timeout time.Duration, seeds []string) (route SeedRoute) {
	deadline, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, seed := range seeds {
		// Connecting a UDP socket selects a route and sends nothing.
		socket, err := new(net.Dialer).DialContext(deadline, "udp", seed)
		if err != nil {
			continue
		}
		local, _ := socket.LocalAddr().(*net.UDPAddr)
		route = SeedRoute{local.IP, socket.RemoteAddr().String()}
		_ = socket.Close()
		if !local.IP.IsLoopback() {
			break
		}
	}
	return route
}
