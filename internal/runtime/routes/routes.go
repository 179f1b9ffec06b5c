// Package routes mirrors the ownership of addresses in the kernel's routing table.
package routes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/routetable"
)

const (
	// reloadInterval is how soon a route that another program deleted returns, unless the table is large.
	reloadInterval = 30 * time.Second
	// retryDelay follows a failure, and a state from which no routes follow yet.
	retryDelay     = time.Second
	resolveTimeout = time.Second
	// fleetChangeDelay batches the changes between other hosts.
	fleetChangeDelay = 20 * time.Millisecond
	// A complete update waits this many times the duration of the last, which bounds the CPU share.
	reloadDelayFactor = 50
	// idleDelayFactor extends that wait while nothing calls for a complete update.
	idleDelayFactor = 10
)

// Mode is the value of --install-routes.
type Mode string

// The modes. The zero Mode is None.
const (
	None Mode = "none"
	Own  Mode = "own"
	All  Mode = "all"
)

// Validate refuses an unknown mode.
func (m Mode) Validate() error {
	if m != "" && m != None && !m.IsEnabled() {
		return fmt.Errorf("--install-routes %q is not none, own or all", m)
	}
	return nil
}

// IsEnabled reports whether the mode installs any route.
func (m Mode) IsEnabled() bool { return m == Own || m == All }

// Ownership is the input of one update.
type Ownership struct {
	// IsKnown is false until the host has a cluster. The installed routes then stay.
	IsKnown bool
	// SelfID is the ID of the local entry of Hosts.
	SelfID string
	Hosts  []api.HostRoutes
	// Scope holds the prefixes to which Hosts is limited, unless the update is complete.
	Scope []netip.Prefix
	// NeedsCompleteUpdate means that routes outside Scope may have changed too.
	NeedsCompleteUpdate bool
	// LocalChange is closed by the next change that concerns the local host, and
	// FleetChange by the next change at all.
	LocalChange, FleetChange <-chan struct{}
}

// Installer follows ownership. Its zero value is ready for use.
type Installer struct {
	routeCount atomic.Int64
	failure    atomic.Pointer[error]
	// addresses caches the addresses of endpoints that are host names.
	addresses map[string]netip.Addr
	// devices holds the interfaces that have been prepared since the last reload.
	devices map[int]bool
	// hasNextHop means that addNextHop has run since the last reload.
	hasNextHop bool
}

// GetStatus returns the number of installed routes and the failure of the last
// update. It is safe for concurrent use.
func (i *Installer) GetStatus() (routeCount int, err error) {
	if failure := i.failure.Load(); failure != nil {
		err = *failure
	}
	return int(i.routeCount.Load()), err
}

// Run updates the kernel's routes until ctx ends, and leaves them installed.
// Unless isComplete, getOwnership describes only what has changed since its last call.
func (i *Installer) Run(ctx context.Context, logger *slog.Logger, getOwnership func(isComplete bool) Ownership) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	table, err := routetable.Open()
	if err != nil {
		i.recordResult(logger, err)
		return
	}
	defer table.Close()
	networkChange := make(chan struct{}, 1)
	watcher.Go(func() {
		routetable.WatchNetworks(ctx, func() {
			select {
			case networkChange <- struct{}{}:
			default:
			}
		})
	})
	// A complete update is due at reloadTime, and no change makes it earlier than minReloadTime.
	var reloadTime, minReloadTime time.Time
	for ctx.Err() == nil {
		startTime := time.Now()
		isComplete := !startTime.Before(reloadTime)
		ownership, err := i.updateTable(ctx, table, isComplete, getOwnership)
		if isComplete {
			minDelay := min(reloadDelayFactor*time.Since(startTime), reloadInterval)
			reloadTime, minReloadTime = time.Now().Add(max(reloadInterval, idleDelayFactor*minDelay)), time.Now().Add(minDelay)
		}
		if i.routeCount.Store(int64(table.CountRoutes())); isComplete || err != nil {
			i.recordResult(logger, err)
		}
		switch {
		case (err != nil || !ownership.IsKnown) && isComplete:
			reloadTime = time.Now().Add(retryDelay)
		case err != nil || !ownership.IsKnown || ownership.NeedsCompleteUpdate:
			reloadTime = minReloadTime
		}
		if waitForChange(ctx, ownership, networkChange, reloadTime) {
			reloadTime = time.Now()
		}
	}
}

func (i *Installer) updateTable(ctx context.Context, table *routetable.Table, isComplete bool, getOwnership func(bool) Ownership) (Ownership, error) {
	if isComplete {
		i.addresses, i.devices, i.hasNextHop = map[string]netip.Addr{}, map[int]bool{}, false
		if err := table.Reload(); err != nil {
			return Ownership{}, err
		}
	}
	ownership := getOwnership(isComplete)
	if !ownership.IsKnown {
		return ownership, nil
	}
	if isComplete {
		ownership.Scope = routetable.Everything
	}
	desired := planRoutes(ownership, table.Networks(), func(endpoint string) netip.Addr { return i.resolveEndpoint(ctx, endpoint) })
	return ownership, errors.Join(i.prepareDevices(table, desired), i.addNextHop(ctx, table, ownership), table.Apply(ownership.Scope, desired))
}

// waitForChange returns when the next update is due, at reloadTime at the latest.
func waitForChange(ctx context.Context, ownership Ownership, networkChange <-chan struct{}, reloadTime time.Time) (hasNetworkChanged bool) {
	timer := time.NewTimer(time.Until(reloadTime))
	defer timer.Stop()
	for fleetChange := ownership.FleetChange; ; fleetChange = nil {
		select {
		case <-fleetChange:
			timer.Reset(min(fleetChangeDelay, time.Until(reloadTime)))
			continue
		case <-networkChange:
			return true
		case <-ownership.LocalChange:
		case <-timer.C:
		case <-ctx.Done():
		}
		return false
	}
}

func (i *Installer) recordResult(logger *slog.Logger, err error) {
	if _, previous := i.GetStatus(); err != nil && previous == nil {
		logger.Error("cannot install the routes", "error", err)
	}
	i.failure.Store(&err)
}

// prepareDevices enables proxy ARP on containers' bridges, because a container
// takes its whole block to be on its link.
func (i *Installer) prepareDevices(table *routetable.Table, desired []routetable.Route) (err error) {
	for _, route := range desired {
		if route.DeviceIndex != 0 && !route.Gateway.IsValid() && !i.devices[route.DeviceIndex] {
			i.devices[route.DeviceIndex] = true
			err = errors.Join(err, table.EnableProxyARP(route.DeviceIndex))
		}
	}
	return err
}

// addNextHop gives a host with IPv6 CIDRs and an IPv4 endpoint the address to which its peers route them.
func (i *Installer) addNextHop(ctx context.Context, table *routetable.Table, ownership Ownership) error {
	for _, host := range ownership.Hosts {
		if i.hasNextHop || host.ID != ownership.SelfID || !slices.ContainsFunc(host.CIDRs, func(cidr netip.Prefix) bool { return cidr.Addr().Is6() }) {
			continue
		}
		i.hasNextHop = true
		address := i.resolveEndpoint(ctx, host.Endpoint)
		if network := table.Networks().Find(netip.PrefixFrom(address, address.BitLen())); address.Is4() && network.DeviceIndex != 0 {
			return table.AddNextHop(network.DeviceIndex, address)
		}
	}
	return nil
}

// resolveEndpoint returns the zero address if endpoint is empty or does not resolve.
func (i *Installer) resolveEndpoint(ctx context.Context, endpoint string) netip.Addr {
	host, _, _ := net.SplitHostPort(endpoint)
	address, err := netip.ParseAddr(host)
	if err == nil || host == "" {
		return address.Unmap()
	}
	address, isCached := i.addresses[host]
	if !isCached {
		ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
		defer cancel()
		if addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host); err == nil {
			address = addresses[0].Unmap()
		}
		i.addresses[host] = address
	}
	return address
}

// RemoveAll deletes the installed routes. No Installer may be running.
func RemoveAll() error {
	table, err := routetable.Open()
	if err != nil {
		return err
	}
	defer table.Close()
	return errors.Join(table.Reload(), table.Apply(routetable.Everything, nil), table.RemoveNextHops())
}
