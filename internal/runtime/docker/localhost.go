package docker

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/gc"
)

const (
	// engineQueryTimeout limits a query to dockerd, which waits for the driver's reply meanwhile.
	engineQueryTimeout = 5 * time.Second
	// verificationTimeout outlasts a verification that reaches no peer.
	verificationTimeout = 15 * time.Second
)

// LocalHost implements Host with the services of the daemon, and the API of its Docker engine.
type LocalHost struct {
	*request.Service
	Allocator *allocator.Allocator
	Logger    *slog.Logger
	// Lifetime ends when the daemon stops.
	Lifetime context.Context
	// Name is that of the host, and EngineSocket the path of the engine's API.
	Name, EngineSocket string

	// AllocateForContainer is Service.Allocate with the steps that every runtime's request needs.
	AllocateForContainer func(request.Allocation) (request.Result, error)
	LookupAddress        func(api.LookupRequest) (api.LookupResult, error)
	ChangePlan           func(api.PlanChange) (api.PlanChangeResult, error)
	// AwaitPlanRevision returns once the cluster has decided a revision of the plan that was proposed after the call.
	AwaitPlanRevision func() error
	// IsVerifying is true until Verified is closed.
	IsVerifying func() bool
	Verified    <-chan struct{}

	// checksResumeAt is the loop time at which reservationCheckBackoff ends.
	checksResumeAt atomic.Int64
	unconfirmed    unconfirmedReservations
}

// Allocate implements Host.
func (h *LocalHost) Allocate(allocation request.Allocation) (request.Result, error) {
	callerID, engineID := getProcessID(allocation.Caller), gc.FindDockerProcessID(h.EngineSocket)
	if callerID != 0 && engineID != 0 && callerID != engineID {
		allocation.Name, allocation.Network = gc.OtherEngineName, ""
	}
	return h.AllocateForContainer(allocation)
}

// AwaitVerification implements Host.
func (h *LocalHost) AwaitVerification() (hasWaited bool) {
	if !h.IsVerifying() {
		return false
	}
	select {
	case <-h.Verified:
	case <-h.Lifetime.Done():
	case <-time.After(verificationTimeout):
	}
	return true
}

// NamesEndpoints implements Host.
func (h *LocalHost) NamesEndpoints() bool {
	namesEndpoints, err := queryEngine(h, gc.DockerNamesEndpoints)
	return err == nil && namesEndpoints
}

// HasStaticContainer implements Host.
func (h *LocalHost) HasStaticContainer(address netip.Addr) bool {
	addresses, err := queryEngine(h, gc.ListDockerStaticAddresses)
	return err == nil && slices.Contains(addresses, address)
}

// HasFreeAddress implements Host.
func (h *LocalHost) HasFreeAddress(offsets *block.Set) bool {
	space := h.Allocator.CopySpace()
	return space.Ready.Intersects(&offsets.Bitmap) || space.Deferred.Intersects(&offsets.Bitmap)
}

// IsConfigured implements Host.
func (h *LocalHost) IsConfigured(offset block.Offset) (bool, error) {
	scan, err := h.Scan()
	return len(scan.Configured[offset]) > 0 || h.mayContainHolder(scan.Private[offset], offset), cmp.Or(err, scan.Err)
}

// mayContainHolder reports whether one of namespaces may be that of the container that holds offset.
func (h *LocalHost) mayContainHolder(namespaces []allocator.Namespace, offset block.Offset) bool {
	if recorded := h.Allocator.LookupNamespace(offset); recorded.IsKnown() || len(namespaces) == 0 {
		return slices.ContainsFunc(namespaces, recorded.Matches)
	}
	holder, _ := h.Allocator.LookupOffset(offset)
	return holder.Name == gc.OtherEngineName || !h.LacksEndpoint(offset, false)
}

// IsKnownEngine implements Host.
func (h *LocalHost) IsKnownEngine(caller request.Caller) bool {
	callerID := getProcessID(caller)
	return callerID != 0 && callerID == gc.FindDockerProcessID(h.EngineSocket)
}

// getProcessID returns 0 if the process of caller is unknown.
func getProcessID(caller request.Caller) int {
	switch caller := caller.(type) {
	case server.Caller:
		return caller.GetProcessID()
	case UntimedCaller:
		return getProcessID(caller.Caller)
	}
	return 0
}

// LacksEndpoint implements Host.
func (h *LocalHost) LacksEndpoint(offset block.Offset, awaitsStarts bool) bool {
	listAddresses := gc.ListDockerAddresses
	if awaitsStarts {
		listAddresses = gc.ListSettledDockerAddresses
	}
	names, err := queryEngine(h, listAddresses)
	_, hasIPv4 := names[h.Plan().ToAddress(offset)]
	_, hasIPv6 := names[h.Plan().ToIPv6Address(offset)]
	return err == nil && !hasIPv4 && !hasIPv6
}

// ListNetworkIDs implements Host.
func (h *LocalHost) ListNetworkIDs(subnet netip.Prefix, auxiliary []netip.Addr) ([]string, error) {
	return queryEngine(h, func(ctx context.Context, socketPath string) ([]string, error) {
		return gc.ListDockerNetworkIDs(ctx, socketPath, subnet, auxiliary)
	})
}

// ListSubnets implements Host.
func (h *LocalHost) ListSubnets() ([][]netip.Prefix, error) {
	return queryEngine(h, gc.ListDockerSubnets)
}

func queryEngine[Result any](h *LocalHost, query func(ctx context.Context, socketPath string) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(h.Lifetime, engineQueryTimeout)
	defer cancel()
	return query(ctx, h.EngineSocket)
}
