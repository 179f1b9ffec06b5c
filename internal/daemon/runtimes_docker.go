package daemon

import (
	"cmp"
	"context"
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
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/docker"
	"ringlet/internal/runtime/gc"
)

// dockerListTimeout limits a query to dockerd, which waits for the driver's reply meanwhile.
const dockerListTimeout = 5 * time.Second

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
	result, err := h.instance.allocateWithReplacement(allocation)
	select {
	case h.instance.runtimes.dockerAllocated <- struct{}{}:
	default:
	}
	return result, err
}

func (h dockerHost) ReserveAddress(address netip.Addr) error {
	plan := h.Plan()
	offset, isInside := plan.ToOffset(address)
	if !isInside || plan.IsReserved(offset) {
		return nil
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
		return nil // Only a request that names the address gets it.
	}
	result, err := h.instance.changePlan(api.PlanChange{Reserved: &api.Reservation{CIDR: prefix}})
	for _, holder := range result.Holders {
		if isHeldByContainer(holder.AllocationID, holder.Name) {
			return fmt.Errorf("%w: %q on %s holds %s, which is now reserved", allocator.ErrAddressInUse, holder.AllocationID, holder.Host, address)
		}
	}
	return err
}

// isHeldByContainer is false for no holder, and for an --aux-address that cluster version 1 has
// allocated. Collection names each of Docker's other allocations a second after it.
func isHeldByContainer(allocationID, name string) bool {
	return allocationID != "" && (name != "" || !allocator.IsDockerID(allocationID))
}

func (h dockerHost) ListNetworkIDs() ([]string, error) {
	return queryDocker(h, gc.ListDockerNetworkIDs)
}

func (h dockerHost) ListSubnets() ([][]netip.Prefix, error) {
	return queryDocker(h, gc.ListDockerSubnets)
}

func queryDocker[Result any](h dockerHost, query func(ctx context.Context, socketPath string) (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeout(h.instance.lifetime, dockerListTimeout)
	defer cancel()
	// RUN/docker/plugins/NAME.sock belongs to the engine at RUN/docker.sock.
	config := h.instance.config.Runtimes
	socketPath := filepath.Join(config.Docker.SocketPath, "../../../docker.sock")
	if strings.EqualFold(config.GC.Runtime, "docker") {
		socketPath = cmp.Or(config.GC.SocketPath, gc.DefaultDockerSocket)
	}
	return query(ctx, socketPath)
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
