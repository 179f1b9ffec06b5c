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
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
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
)

// Host is the part of request.Service that a Driver uses.
type Host interface {
	Now() time.Duration
	Plan() *block.Plan
	Lookup(request.Selector) ([]allocator.Allocation, error)
	Commit(func(*allocator.Allocator) (sequence uint64, err error)) error
	Release(id string, caller request.Caller) error
	// AllocateAddress durably assigns requested to the new container id, or any
	// address if requested is the zero address.
	AllocateAddress(id string, requested netip.Addr, caller request.Caller) (netip.Addr, error)
}

// Driver serves the first block of the plan as one pool.
type Driver struct {
	host     Host
	releases releaseState

	mutex            sync.Mutex
	unnamedPoolCount int
}

// NewDriver returns a driver that expects a release for each Docker allocation of host.
func NewDriver(host Host) *Driver {
	driver := &Driver{host: host}
	driver.releases.expectedIDs, driver.releases.deferred = map[netip.Addr]string{}, map[netip.Addr]chan struct{}{}
	// Unlike Lookup, Commit does not wait for the verification after a reboot.
	_ = host.Commit(func(local *allocator.Allocator) (uint64, error) {
		allocations, _ := local.ListAllocations()
		for _, allocation := range allocations {
			if strings.HasPrefix(allocation.ID, IDPrefix) {
				driver.releases.expectRelease(host.Plan().ToAddress(allocation.Offset), allocation.ID)
			}
		}
		return 0, nil
	})
	return driver
}

func (d *Driver) getBlock() *block.Block { return &d.host.Plan().Entries[0].Block }

func (d *Driver) getPoolID() string { return addressSpace + "/" + d.getBlock().Prefix.String() }

func (d *Driver) requestPool(call methodCall) (response, error) {
	pool := d.getBlock().Prefix.String()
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
	return response{"Address": netip.PrefixFrom(address, d.getBlock().Prefix.Bits())}, err
}

func (d *Driver) assignAddress(requested netip.Addr, call methodCall) (netip.Addr, error) {
	if call.Options[requestTypeOption] == gatewayType {
		gateway := d.getBlock().Gateway
		if requested.IsValid() && requested != gateway {
			return gateway, fmt.Errorf("--gateway is %s, expected the cluster's gateway %s", requested, gateway)
		}
		return gateway, nil
	}
	id := IDPrefix + rand.Text()
	d.releases.awaitDeferred(requested)
	address, err := d.host.AllocateAddress(id, requested, call.caller)
	if err == nil {
		d.releases.expectRelease(address, id)
	}
	return address, err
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
	if prefix := d.getBlock().Prefix; err != nil || !prefix.Contains(address) {
		return netip.Addr{}, fmt.Errorf("%q is not an address in %s", call.Address, prefix)
	}
	return address, nil
}
