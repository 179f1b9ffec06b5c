package client

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"ringlet/internal/api/poolagent"
)

// ListDeclaredPools returns the names of the chart's pools, or none unless a Kubernetes agent runs the daemon.
func (c *Client) ListDeclaredPools(ctx context.Context) ([]string, error) {
	agent := &Client{socketPath: filepath.Join(filepath.Dir(c.socketPath), poolagent.SocketName)}
	names, err := Get[[]string](ctx, agent, poolagent.DeclaredPath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	}
	return names, err
}
