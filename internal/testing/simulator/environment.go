package simulator

import (
	"log/slog"

	"ringlet/internal/core/env"
)

// NewEnvironment returns an environment on the loop of the host's current process, for
// a component that the daemon adds to a node.
func (h *Host) NewEnvironment() *env.Environment {
	return &env.Environment{Loop: h.loop, Log: h.log, Random: h.cluster.Random, Logger: slog.New(slog.DiscardHandler), Counters: h.Counters}
}
