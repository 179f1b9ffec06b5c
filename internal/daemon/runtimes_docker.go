package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"ringlet/internal/api/server"
	"ringlet/internal/runtime/docker"
)

const dockerRequestTimeout = 10 * time.Second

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
	server := &http.Server{
		Handler:     docker.NewDriver(runtimeHost{i}, i.runtimes.releaser, namespaceDirectory).NewHandler(),
		ReadTimeout: dockerRequestTimeout,
	}
	// Requests are not idempotent, so none may race with the close of an idle connection.
	server.SetKeepAlivesEnabled(false)
	i.goroutines.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			i.logger.Error("the Docker driver stopped", "error", err)
		}
	})
	i.runtimes.stopDocker = func() {
		ctx, cancel := context.WithTimeout(context.Background(), dockerRequestTimeout)
		defer cancel()
		if err := server.Shutdown(ctx); err != nil {
			i.logger.Warn("the Docker driver did not stop cleanly", "error", err)
		}
	}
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
