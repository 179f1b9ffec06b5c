package daemon

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/docker"
)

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

func (h dockerHost) AllocateAddress(id string, requested netip.Addr, caller request.Caller) (netip.Addr, error) {
	var body api.AllocationRequest
	if requested.IsValid() {
		body.Address = &requested
	}
	allocation, err := h.instance.allocateAddress(id, body, caller)
	select {
	case h.instance.runtimes.dockerAllocated <- struct{}{}:
	default:
	}
	return allocation.Address, err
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
