package daemon

import (
	"fmt"
	"net"
	"os"
	"path/filepath"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/runtime/docker"
)

// DockerConfig configures the Docker IPAM driver.
type DockerConfig struct {
	// IsEnabled is off by default, because the socket is outside the runtime
	// directory. Turn it on where dockerd runs. See journal/release-while-configured.md.
	IsEnabled          bool
	SocketPath         string
	NamespaceDirectory string
}

func (i *instance) startDockerDriver() error {
	config := i.config.Runtimes.Docker
	if !config.IsEnabled {
		return nil
	}
	namespaceDirectory, err := filepath.Abs(config.NamespaceDirectory)
	if err != nil {
		return err
	}
	listener, err := listenForDocker(config.SocketPath)
	if err != nil {
		return err
	}
	pluginServer := server.New(i.logger, api.MaxConnectionCount)
	docker.NewDriver(runtimeHost{i}, i.runtimes.releaser, namespaceDirectory).AddRoutes(pluginServer)
	i.runtimes.stopDocker = pluginServer.Start(listener)
	return nil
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
