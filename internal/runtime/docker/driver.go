// Package docker implements Docker's remote IPAM driver protocol.
//
// Docker sends no container or endpoint ID, so each address gets a random
// allocation ID, and a release names only the address.
package docker

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/release"
)

// IDPrefix starts the ID of every allocation made for Docker.
const IDPrefix = "docker/"

const (
	addressSpace      = "ringlet"
	requestTypeOption = "RequestAddressType"
	gatewayType       = "com.docker.network.gateway"
	// maxUnnamedPoolCount limits the references to the pool that were requested
	// without a subnet. If the pool overlaps a route, Docker repeats that request
	// until it fails.
	maxUnnamedPoolCount = 16
	// configurationDelay is the minimum age at which an address is freed. It guards
	// against a duplicate release that releaseTracker does not expect.
	configurationDelay = 3 * time.Second
	holdPollInterval   = 10 * time.Millisecond
)

// Host is the daemon, as a Driver uses it.
type Host interface {
	release.Host
	// AllocateAddress durably assigns requested to id, or any address if
	// requested is the zero address.
	AllocateAddress(id string, requested netip.Addr, caller request.Caller) (netip.Addr, error)
}

// Driver serves the whole block as one pool.
type Driver struct {
	host               Host
	releaser           *release.Releaser
	namespaceDirectory string
	releases           releaseTracker

	mutex            sync.Mutex
	unnamedPoolCount int
}

// NewDriver returns a driver for the Docker daemon that mounts its containers'
// network namespaces in the absolute path namespaceDirectory.
func NewDriver(host Host, releaser *release.Releaser, namespaceDirectory string) *Driver {
	driver := &Driver{host: host, releaser: releaser, namespaceDirectory: namespaceDirectory}
	driver.releases.expectedIDs = make(map[netip.Addr]string)
	allocations, _ := host.Allocator().ListAllocations()
	for _, allocation := range allocations {
		if strings.HasPrefix(allocation.ID, IDPrefix) {
			driver.releases.expectRelease(host.Block().ToAddress(allocation.Offset), allocation.ID)
		}
	}
	return driver
}

func (d *Driver) getPoolID() string { return addressSpace + "/" + d.host.Block().Prefix.String() }

func (d *Driver) requestPool(call methodCall) (response, error) {
	pool := d.host.Block().Prefix.String()
	switch {
	case call.V6:
		return nil, errors.New("ringlet allocates only IPv4 addresses; omit --ipv6")
	case call.SubPool != "":
		return nil, fmt.Errorf("ringlet allocates from all of %s; omit --ip-range %s", pool, call.SubPool)
	case call.Pool != "" && call.Pool != pool:
		return nil, fmt.Errorf("--subnet is %s, expected the cluster's block %s", call.Pool, pool)
	case call.Pool == "":
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.unnamedPoolCount == maxUnnamedPoolCount {
			return nil, fmt.Errorf("%s overlaps a route or another network of this host; pass --subnet %[1]s", pool)
		}
		d.unnamedPoolCount++
	}
	return response{"PoolID": d.getPoolID(), "Pool": pool}, nil
}

// releasePool frees no address: every network shares the pool.
func (d *Driver) releasePool(methodCall) (response, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unnamedPoolCount = max(d.unnamedPoolCount-1, 0)
	return response{}, nil
}

func (d *Driver) requestAddress(call methodCall) (response, error) {
	requested, err := d.parseAddress(call)
	if err != nil {
		return nil, err
	}
	address, err := d.assignAddress(requested, call)
	return response{"Address": netip.PrefixFrom(address, d.host.Block().Prefix.Bits())}, err
}

func (d *Driver) assignAddress(requested netip.Addr, call methodCall) (netip.Addr, error) {
	if call.Options[requestTypeOption] == gatewayType {
		gateway := d.host.Block().Gateway
		if requested.IsValid() && requested != gateway {
			return gateway, fmt.Errorf("--gateway is %s, expected the cluster's gateway %s", requested, gateway)
		}
		return gateway, nil
	}
	id := IDPrefix + rand.Text()
	d.waitForHold(requested)
	address, err := d.host.AllocateAddress(id, requested, call.caller)
	if err == nil {
		d.releases.expectRelease(address, id)
	}
	return address, err
}

// waitForHold lets a container with a static address restart at once.
func (d *Driver) waitForHold(address netip.Addr) {
	deadline := time.Now().Add(configurationDelay + time.Second)
	for strings.HasPrefix(d.lookupHolder(address).ID, release.HoldPrefix) && time.Now().Before(deadline) {
		time.Sleep(holdPollInterval)
	}
}

// releaseAddress ignores the gateway, a free address and an address of another origin.
func (d *Driver) releaseAddress(call methodCall) (response, error) {
	address, err := d.parseAddress(call)
	if err != nil {
		return nil, err
	}
	holder, minAge := d.lookupHolder(address), configurationDelay
	if d.releases.consumeRelease(address, holder.ID) {
		minAge = release.MaxConfigurationDelay
	}
	if !strings.HasPrefix(holder.ID, IDPrefix) {
		return response{}, nil
	}
	err = d.releaser.ReleaseWhenUnused(holder, d.namespaceDirectory, minAge)
	if err != nil || call.caller.IsDisconnected() {
		d.releases.expectRelease(address, holder.ID)
	}
	return response{}, err
}

// parseAddress returns the zero address if call names none.
func (d *Driver) parseAddress(call methodCall) (netip.Addr, error) {
	if call.PoolID != d.getPoolID() {
		return netip.Addr{}, fmt.Errorf("PoolID is %q, expected %q; create the network again", call.PoolID, d.getPoolID())
	}
	if call.Address == "" {
		return netip.Addr{}, nil
	}
	address, err := netip.ParseAddr(call.Address)
	if prefix := d.host.Block().Prefix; err != nil || !prefix.Contains(address) {
		return netip.Addr{}, fmt.Errorf("%q is not an address in %s", call.Address, prefix)
	}
	return address, nil
}

// lookupHolder returns the zero Allocation if nothing holds address.
func (d *Driver) lookupHolder(address netip.Addr) (holder allocator.Allocation) {
	if offset, isInBlock := d.host.Block().ToOffset(address); isInBlock {
		holder, _ = d.host.Allocator().LookupOffset(offset)
	}
	return holder
}
