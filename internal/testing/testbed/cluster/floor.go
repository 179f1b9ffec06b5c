package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"ringlet/internal/testing/testbed/floor"
	"ringlet/internal/testing/testbed/trace"
)

// GetFloorSocketPath returns the socket of the host's server for the floor op.
func (h *Host) GetFloorSocketPath(op trace.Op) string {
	return filepath.Join(h.cluster.runtimeRoot, strconv.Itoa(h.Index)+"-"+string(op)+".sock")
}

// StartFloorServer starts the server for the floor op, with the daemon's disk,
// priority and environment, and waits until it accepts connections.
func (h *Host) StartFloorServer(ctx context.Context, op trace.Op) (stopServer func(), err error) {
	config, socketPath, logPath := &h.cluster.config, h.GetFloorSocketPath(op), ""
	if op == trace.SyncFloor {
		logPath = h.DataDirectory + ".floor"
	}
	arguments := []string{config.TestbedPath, floor.Command, socketPath, logPath}
	server, err := startProcess(arguments, slices.Concat(config.DaemonEnvironment, os.Environ()), h.LogPath+".floor")
	if err != nil {
		return nil, err
	}
	stopServer = func() { _ = server.sendSignal(syscall.SIGKILL) } // It fails only if the server has exited.
	for ; ; time.Sleep(maxPollInterval / 10) {
		connection, err := net.Dial("unix", socketPath)
		if err == nil {
			return stopServer, connection.Close()
		}
		if _, hasExited := server.pollExit(); hasExited || ctx.Err() != nil {
			stopServer()
			return nil, fmt.Errorf("start the %s server of host %q: %w", op, h.Name, errors.Join(err, ctx.Err()))
		}
	}
}
