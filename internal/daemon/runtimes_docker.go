package daemon

import (
	"cmp"
	"path/filepath"
	"strings"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/docker"
	"ringlet/internal/runtime/gc"
)

// DockerConfig configures the Docker IPAM driver.
type DockerConfig struct {
	// IsEnabled is off by default, because the socket is outside the runtime
	// directory. Turn it on where dockerd runs. See journal/release-while-configured.md.
	IsEnabled  bool
	SocketPath string
}

func (i *instance) startDockerDriver() error {
	i.runtimes.dockerHost = &docker.LocalHost{
		Service: i.requests, Allocator: i.node.Allocator, Lifetime: i.lifetime, Logger: i.logger,
		Name: i.config.Name, EngineSocket: i.config.Runtimes.getEngineSocket(),
		AllocateForContainer: i.allocateForDocker, LookupAddress: i.lookupAddress, ChangePlan: i.changePlan,
		AwaitPlanRevision: i.awaitPlanRevision, IsVerifying: i.node.IsVerifying, Verified: i.verified,
	}
	config := i.config.Runtimes.Docker
	if !config.IsEnabled {
		return nil
	}
	listener, err := docker.Listen(config.SocketPath)
	if err != nil {
		return err
	}
	pluginServer := server.New(i.logger, api.MaxConnectionCount)
	driver := docker.NewDriver(i.runtimes.dockerHost)
	driver.AddRoutes(pluginServer)
	stopServer := pluginServer.Start(listener)
	i.runtimes.stopDocker = func() {
		stopServer()
		driver.AwaitReleases()
	}
	return nil
}

func (i *instance) allocateForDocker(allocation request.Allocation) (request.Result, error) {
	defer i.runtimes.collector.Load().RecordDockerAllocation()
	return i.allocateWithReplacement(allocation)
}

func (i *instance) awaitPlanRevision() error {
	_, err := awaitLoop(i, planning.ChangeTimeout, func(done func(api.Empty, error)) {
		options := planning.Options{NeedsRevision: true}
		i.node.Planner.RequestChange(block.Change{}, options, func(err error) { done(api.Empty{}, err) })
	})
	return err
}

func (c RuntimesConfig) getEngineSocket() string {
	if strings.EqualFold(c.GC.Runtime, "docker") {
		return cmp.Or(strings.TrimPrefix(c.GC.SocketPath, "unix://"), gc.DefaultDockerSocket)
	}
	// RUN/docker/plugins/NAME.sock belongs to the engine at RUN/docker.sock.
	return filepath.Join(c.Docker.SocketPath, "../../../docker.sock")
}
