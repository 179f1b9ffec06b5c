package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/docker"
	"ringlet/internal/runtime/gc"
)

// dockerListTimeout limits a query to dockerd, which waits for the driver's reply meanwhile.
const dockerListTimeout = 5 * time.Second

// dockerVerificationTimeout outlasts a verification that reaches no peer.
const dockerVerificationTimeout = 15 * time.Second

// reservationCheckBackoff is how long runOptionalCheck skips every check after an unanswered one.
const reservationCheckBackoff = 30 * time.Second

// ipv6OffsetPrefixLength is that of the part of the IPv6 prefix that a block.Offset can reach.
const ipv6OffsetPrefixLength = 96

// DockerConfig configures the Docker IPAM driver.
type DockerConfig struct {
	// IsEnabled is off by default, because the socket is outside the runtime
	// directory. Turn it on where dockerd runs. See journal/release-while-configured.md.
	IsEnabled  bool
	SocketPath string
}

func (i *instance) startDockerDriver() error {
	config := i.config.Runtimes.Docker
	if !config.IsEnabled {
		return nil
	}
	listener, err := listenForDocker(config.SocketPath)
	if err != nil {
		return err
	}
	pluginServer := server.New(i.logger, api.MaxConnectionCount)
	driver := docker.NewDriver(dockerHost{i.requests, i})
	driver.AddRoutes(pluginServer)
	stopServer := pluginServer.Start(listener)
	i.runtimes.stopDocker = func() {
		stopServer()
		driver.AwaitReleases()
	}
	return nil
}

// dockerHost implements docker.Host.
type dockerHost struct {
	*request.Service
	instance *instance
}

func (h dockerHost) Allocate(allocation request.Allocation) (request.Result, error) {
	if callerID, engineID := getProcessID(allocation.Caller), gc.FindDockerProcessID(h.getEngineSocket()); callerID != 0 && engineID != 0 && callerID != engineID {
		allocation.Name = gc.OtherEngineName
	}
	result, err := h.instance.allocateWithReplacement(allocation)
	select {
	case h.instance.runtimes.dockerAllocated <- struct{}{}:
	default:
	}
	return result, err
}

func (h dockerHost) ReserveAddress(address netip.Addr, isFirst bool) error {
	plan := h.Plan()
	offset, isInside := plan.ToOffset(address)
	if !isInside && (address.Is4() || netip.PrefixFrom(plan.IPv6Prefix.Addr(), ipv6OffsetPrefixLength).Contains(address)) {
		return fmt.Errorf("--aux-address %s cannot be reserved, because it is outside the blocks, and a later block may contain it; "+
			"omit it, and exclude it from such a block", address)
	}
	if !isInside || plan.IsReserved(offset) {
		if isFirst && len(plan.Reservations) > 0 {
			h.awaitPlanRevision()
			return h.ReserveAddress(address, false)
		}
		return h.checkReservedUnused(plan, address)
	}
	prefix := netip.PrefixFrom(plan.ToAddress(offset), plan.ToAddress(offset).BitLen())
	current, err := h.instance.lookupAddress(api.LookupRequest{Address: address})
	switch {
	case err != nil:
		return err
	case current.State == api.AddressUnknown:
		return fmt.Errorf("%s, the owner of %s, did not confirm that it is unused; see `ringlet status`", current.Owner, address)
	case isHeldByContainer(current.AllocationID, current.Name):
		return fmt.Errorf("%w: %q on %s holds %s", allocator.ErrAddressInUse, current.AllocationID, current.Owner, address)
	case slices.ContainsFunc(plan.Reservations, func(static block.Reservation) bool { return static.Prefix != prefix && static.Prefix.Overlaps(prefix) }):
		return fmt.Errorf("--aux-address %s is inside a static reservation, where a container could request it; "+
			"replace that reservation with ones that omit the address (see `ringlet reservations`)", address)
	}
	return h.reserveUnlessHeld(prefix, address)
}

// awaitPlanRevision invalidates the proposal of any interrupted unreserve, as a new reservation would.
func (h dockerHost) awaitPlanRevision() {
	h.runOptionalCheck(func() bool {
		_, err := awaitLoop(h.instance, planning.ChangeTimeout, func(done func(api.Empty, error)) {
			h.instance.node.Planner.RequestChange(block.Change{}, planning.Options{NeedsRevision: true}, func(err error) { done(api.Empty{}, err) })
		})
		return err == nil
	})
}

// checkReservedUnused returns an error if address has a reservation in plan, and a reachable container has kept it.
func (h dockerHost) checkReservedUnused(plan *block.Plan, address netip.Addr) error {
	var current api.LookupResult
	if offset, isInside := plan.ToOffset(address); isInside {
		if _, isReserved := plan.LookupReservation(offset); isReserved {
			h.runOptionalCheck(func() bool {
				var err error
				current, err = h.instance.lookupAddress(api.LookupRequest{Address: address})
				return err == nil && current.State != api.AddressUnknown
			})
		}
	}
	// A local Docker allocation that collection has not named can be the auxiliary address of an earlier network.
	isUnnamedLocal := (current.Name == "" || current.Name == gc.OtherEngineName) && allocator.IsDockerID(current.AllocationID) && current.Owner.Name == h.instance.config.Name
	if isHeldByContainer(current.AllocationID, current.Name) && !isUnnamedLocal {
		return fmt.Errorf("%w: %q on %s holds %s", allocator.ErrAddressInUse, current.AllocationID, current.Owner, address)
	}
	return nil
}

// runOptionalCheck runs a check of a reserved address, unless one has recently had no answer.
// A host that is cut off must create its networks, and can wait neither for each address nor for each network.
func (h dockerHost) runOptionalCheck(check func() (isAnswered bool)) {
	if resumeAt := &h.instance.runtimes.reservationChecksResumeAt; h.Now() >= time.Duration(resumeAt.Load()) && !check() {
		resumeAt.Store(int64(h.Now() + reservationCheckBackoff))
	}
}

// reserveUnlessHeld reserves prefix, the IPv4 form of address, and undoes that if a container has got it since the lookup.
func (h dockerHost) reserveUnlessHeld(prefix netip.Prefix, address netip.Addr) error {
	result, err := h.instance.changePlan(api.PlanChange{Reserved: &api.Reservation{CIDR: prefix}})
	for _, holder := range result.Holders {
		if isHeldByContainer(holder.AllocationID, holder.Name) {
			// The reservation would let a repeated command succeed.
			_, undoErr := h.instance.changePlan(api.PlanChange{Unreserved: prefix, SkipsSilent: true})
			return errors.Join(fmt.Errorf("%w: %q on %s holds %s", allocator.ErrAddressInUse, holder.AllocationID, holder.Host, address), undoErr)
		}
	}
	return err
}

// isHeldByContainer is false for no holder, and for an --aux-address that was allocated to one
// network, as at cluster version 1. Collection names that a second after its allocation.
func isHeldByContainer(allocationID, name string) bool {
	return allocationID != "" && (name != gc.AuxiliaryName || !allocator.IsDockerID(allocationID))
}

func (h dockerHost) AwaitVerification() (hasWaited bool) {
	if !h.instance.node.IsVerifying() {
		return false
	}
	ctx, cancel := context.WithTimeout(h.instance.lifetime, dockerVerificationTimeout)
	defer cancel()
	select {
	case <-h.instance.verified:
	case <-ctx.Done():
	}
	return true
}

func (h dockerHost) HasFreeAddress(offsets *block.Set) bool {
	space := h.instance.node.Allocator.CopySpace()
	return space.Ready.Intersects(&offsets.Bitmap) || space.Deferred.Intersects(&offsets.Bitmap)
}

func (h dockerHost) IsConfigured(offset block.Offset) (bool, error) {
	scan, err := h.Scan()
	return len(scan.Configured[offset]) > 0 || h.mayContainHolder(scan.Private[offset], offset), cmp.Or(err, scan.Err)
}

// mayContainHolder reports whether one of namespaces may be that of the container that holds offset.
func (h dockerHost) mayContainHolder(namespaces []allocator.Namespace, offset block.Offset) bool {
	if recorded := h.instance.node.Allocator.LookupNamespace(offset); recorded.IsKnown() || len(namespaces) == 0 {
		return slices.ContainsFunc(namespaces, recorded.Matches)
	}
	holder, _ := h.instance.node.Allocator.LookupOffset(offset)
	return holder.Name == gc.OtherEngineName || !h.LacksEndpoint(offset, false)
}

func (h dockerHost) IsKnownEngine(caller request.Caller) bool {
	callerID := getProcessID(caller)
	return callerID != 0 && callerID == gc.FindDockerProcessID(h.getEngineSocket())
}

// getProcessID returns 0 if the process of caller is unknown.
func getProcessID(caller request.Caller) int {
	switch caller := caller.(type) {
	case server.Caller:
		return caller.GetProcessID()
	case docker.UntimedCaller:
		return getProcessID(caller.Caller)
	}
	return 0
}

func (h dockerHost) LacksEndpoint(offset block.Offset, awaitsStarts bool) bool {
	listAddresses := gc.ListDockerAddresses
	if awaitsStarts {
		listAddresses = gc.ListSettledDockerAddresses
	}
	names, err := queryDocker(h, listAddresses)
	_, hasIPv4 := names[h.Plan().ToAddress(offset)]
	_, hasIPv6 := names[h.Plan().ToIPv6Address(offset)]
	return err == nil && !hasIPv4 && !hasIPv6
}

func (h dockerHost) ListNetworkIDs(subnet netip.Prefix, auxiliary []netip.Addr) ([]string, error) {
	return queryDocker(h, func(ctx context.Context, socketPath string) ([]string, error) {
		return gc.ListDockerNetworkIDs(ctx, socketPath, subnet, auxiliary)
	})
}

func (h dockerHost) ListSubnets() ([][]netip.Prefix, error) {
	return queryDocker(h, gc.ListDockerSubnets)
}

func queryDocker[Result any](h dockerHost, query func(ctx context.Context, socketPath string) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(h.instance.lifetime, dockerListTimeout)
	defer cancel()
	return query(ctx, h.getEngineSocket())
}

func (h dockerHost) getEngineSocket() string {
	config := h.instance.config.Runtimes
	if strings.EqualFold(config.GC.Runtime, "docker") {
		return cmp.Or(strings.TrimPrefix(config.GC.SocketPath, "unix://"), gc.DefaultDockerSocket)
	}
	// RUN/docker/plugins/NAME.sock belongs to the engine at RUN/docker.sock.
	return filepath.Join(config.Docker.SocketPath, "../../../docker.sock")
}

// listenForDocker refuses a socket that is in use, since the lock on the runtime directory does not cover it.
func listenForDocker(path string) (net.Listener, error) {
	if connection, err := net.Dial("unix", path); err == nil {
		_ = connection.Close()
		return nil, fmt.Errorf("another process serves %s; choose another --docker-plugin-socket", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return server.ListenUnix(path)
}
