// Package docker implements Docker's remote IPAM driver protocol.
//
// Docker sends no container or endpoint ID, so each address gets a random
// allocation ID, and a release names only the address. From Docker 29, a
// container's request has the name of its endpoint.
package docker

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/protocol/request"
)

// IDPrefix starts the ID of every allocation made for Docker.
const IDPrefix = "docker/"

const (
	addressSpace      = "ringlet"
	requestTypeOption = "RequestAddressType"
	gatewayType       = "com.docker.network.gateway"
	// endpointNameOption has the name of the requesting container.
	endpointNameOption = "com.docker.network.endpoint.name"
	// maxUnnamedPoolCount limits the references to the pool that were requested
	// without a subnet. If the pool overlaps a route, Docker repeats that request
	// until it fails.
	maxUnnamedPoolCount = 16
)

// Host is the daemon that a Driver serves.
type Host interface {
	Now() time.Duration
	Plan() *block.Plan
	Lookup(request.Selector) ([]allocator.Allocation, error)
	Commit(func(*allocator.Allocator) (sequence uint64, err error)) error
	Release(id string, caller request.Caller) error
	Allocate(request.Allocation) (request.Result, error)
	// ReserveAddress returns once no host allocates address, unless a container has it.
	// isFirst marks the first auxiliary address of a network.
	ReserveAddress(address netip.Addr, isFirst bool) error
	// AwaitVerification waits for a limited time while the host verifies its state after a reboot, and reports whether it has waited.
	AwaitVerification() (hasWaited bool)
	// HasFreeAddress reports whether the host can allocate one of offsets without a peer.
	HasFreeAddress(offsets *block.Set) bool
	// IsConfigured reports whether a new scan finds the address at offset on an interface.
	IsConfigured(offset block.Offset) (bool, error)
	// IsKnownEngine reports whether caller is certainly the engine that the following methods ask.
	IsKnownEngine(caller request.Caller) bool
	// NamesEndpoints reports whether the engine certainly sends endpointNameOption with each request of a container.
	NamesEndpoints() bool
	// HasStaticContainer reports whether Docker certainly lists a container with the --ip or --ip6 address.
	HasStaticContainer(address netip.Addr) bool
	// ListNetworkIDs returns Docker's networks. If subnet is valid, it omits those that
	// certainly lack subnet as a pool of this driver, or have other auxiliary addresses in it than auxiliary.
	ListNetworkIDs(subnet netip.Prefix, auxiliary []netip.Addr) ([]string, error)
	// ListSubnets returns the subnets of each of them.
	ListSubnets() ([][]netip.Prefix, error)
	// LacksEndpoint reports whether Docker certainly lists no endpoint with the address at offset. With
	// awaitsStarts it first waits for the operations of Docker, and so for their calls of the driver.
	LacksEndpoint(offset block.Offset, awaitsStarts bool) bool
}

// Driver serves blocks of the plan, and its IPv6 prefix, as pools.
type Driver struct {
	host      Host
	releases  releaseState
	creations creationState
	pairs     pairState
	subnets   subnetState

	mutex            sync.Mutex
	unnamedPoolCount int
}

// NewDriver returns a driver that expects a release for each Docker allocation of host.
func NewDriver(host Host) *Driver {
	driver := &Driver{host: host}
	driver.creations.creationByID = map[string]creation{}
	driver.releases.expectedIDs, driver.releases.deferred = map[block.Offset]string{}, map[block.Offset]deferredRelease{}
	// Unlike Lookup, Commit does not wait for the verification after a reboot.
	_ = host.Commit(func(local *allocator.Allocator) (uint64, error) {
		allocations, _ := local.ListAllocations()
		for _, allocation := range allocations {
			if allocation.Kind == container.KindDocker {
				driver.releases.expectRelease(allocation.Offset, allocation.ID)
			}
		}
		return 0, nil
	})
	return driver
}

func (d *Driver) requestPool(call methodCall) (response, error) {
	plan := d.host.Plan()
	namedPool, err := findNamedPool(plan, call)
	if err != nil {
		return nil, err
	}
	selected, err := selectPool(plan, call, namedPool)
	if err != nil {
		return nil, err
	}
	if namedPool != nil && selected.offsets != nil && !selected.offsets.Intersects(&plan.CollectPoolOffsets(namedPool.Name).Bitmap) {
		return nil, fmt.Errorf("--subnet %s has no address of pool %q; omit it, or name that pool's block", selected, namedPool.Name)
	}
	if call.Pool == "" {
		d.mutex.Lock()
		isExhausted := d.unnamedPoolCount == maxUnnamedPoolCount
		d.unnamedPoolCount = min(d.unnamedPoolCount+1, maxUnnamedPoolCount)
		d.mutex.Unlock()
		if isExhausted {
			return nil, fmt.Errorf("%s overlaps a route or another network of this host; pass --subnet %[1]s", selected)
		}
	}
	poolID := addressSpace + "/" + selected.String()
	if namedPool != nil {
		poolID += poolNameSeparator + namedPool.Name
	}
	// A plan without a deciding domain cannot change.
	if plan.Domain != 0 {
		poolID += poolIDSeparator + rand.Text()
	}
	if plan.Domain != 0 && d.host.IsKnownEngine(call.caller) {
		key := poolID
		if call.Pool == "" {
			key = selected.String()
		}
		err = d.creations.beginCreation(key, poolID, selected.Prefix, d.host)
	}
	return response{"PoolID": poolID, "Pool": selected.String()}, err
}

// releasePool frees no address: every network shares the pool.
func (d *Driver) releasePool(call methodCall) (response, error) {
	d.creations.recordPoolRelease(call.PoolID)
	// The network may have restricted the subnets of others.
	d.subnets.listingByID.Clear()
	d.pairs.removePool(call.PoolID)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.unnamedPoolCount = max(d.unnamedPoolCount-1, 0)
	return response{}, nil
}

func (d *Driver) requestAddress(call methodCall) (response, error) {
	selected, address, err := parseAddress(d.host.Plan(), call)
	switch {
	case err != nil:
	case call.Options[requestTypeOption] == gatewayType:
		if address.IsValid() && address != selected.gateway {
			return nil, fmt.Errorf("--gateway is %s, expected the cluster's gateway %s", address, selected.gateway)
		}
		address = selected.gateway
	default:
		var isAuxiliary bool
		if call.Options[endpointNameOption] != "" || !address.IsValid() {
			d.creations.endCreation(call.PoolID)
		} else if isAuxiliary, err = d.creations.reserveIfCreating(call.PoolID, address, d.host); isAuxiliary {
			break
		}
		// Docker never repeats a refused start, not even of a container that it restarts after a reboot.
		if d.host.AwaitVerification() {
			call.caller = UntimedCaller{call.caller}
		}
		if selected, address, err = d.allocateAddress(selected, address, call); err != nil && selected.Addr().Is6() {
			d.releaseAbandonedIPv4()
		}
	}
	return response{"Address": netip.PrefixFrom(address, selected.Bits())}, err
}

// allocateAddress assigns requested, or any address of the network if it is the zero address. Docker
// does not say which requests are for one endpoint, so each family gets its own allocation, except as in pairState.
func (d *Driver) allocateAddress(selected pool, requested netip.Addr, call methodCall) (pool, netip.Addr, error) {
	pools := []pool{selected}
	allocation := request.Allocation{ID: IDPrefix + rand.Text(), IsClaim: requested.IsValid(), Caller: call.caller}
	allocation.Kind = container.KindDocker
	_, allocation.Pool = splitPoolID(call.PoolID)
	if name := call.Options[endpointNameOption]; name != "" && api.ValidateText("name", name, api.MaxAttributeBytes) == nil {
		allocation.Name, allocation.Network = name, call.PoolID
	}
	if plan := d.host.Plan(); allocation.IsClaim {
		if allocation.Offset, allocation.IsClaim = plan.ToOffset(requested); !allocation.IsClaim {
			return selected, requested, fmt.Errorf("%s is outside the cluster's %s", requested, plan.FormatPrefixes())
		}
		if requested.Is6() && d.pairs.consumeIPv4Request(allocation, d.host) {
			return selected, requested, nil
		}
	} else {
		pools = d.subnets.listPools(call, selected, d.host)
		allocation.Allowed = mergeOffsets(pools)
		if allocation.Allowed != nil && plan.CollectPoolOffsets(allocation.Pool).CopyDifference(allocation.Allowed).IsEmpty() {
			// Without a filter, the host fetches addresses in advance.
			allocation.Allowed = nil
		}
	}
	result, err := d.allocateAfterRelease(allocation, call.PoolID)
	if allocation.Allowed != nil && errors.Is(err, allocator.ErrNoSpace) {
		err = fmt.Errorf("%w; this network can use only %s of the cluster's %s: "+
			"create one whose --subnet is another block, or contains them all", err, strings.Trim(fmt.Sprint(pools), "[]"), d.host.Plan().FormatPrefixes())
	}
	if err != nil {
		return selected, requested, err
	}
	address := selected.convertOffset(d.host.Plan(), result.Offset)
	index := slices.IndexFunc(pools, func(candidate pool) bool { return candidate.Contains(address) })
	if index < 0 {
		return selected, address, errors.Join(errors.New("a block was added during the request; run the docker command again"), d.host.Release(allocation.ID, nil))
	}
	if address.Is4() {
		d.pairs.recordIPv4(call.PoolID, ipv4Request{id: allocation.ID, offset: result.Offset, isClaim: allocation.IsClaim, hasKnownEngine: d.host.IsKnownEngine(call.caller)})
	}
	d.releases.expectRelease(result.Offset, allocation.ID)
	d.releases.originByOffset.Store(result.Offset, allocationOrigin{allocation.ID, call.PoolID, allocation.IsClaim})
	return pools[index], address, nil
}
