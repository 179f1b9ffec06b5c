package daemon

import "ringlet/internal/apiserver"

// RuntimesConfig configures the integration with container runtimes.
type RuntimesConfig struct{}

// runtimes is the state of the runtime integration of one instance.
type runtimes struct{}

// startRuntimes runs after the state is restored and before the instance serves requests.
func (i *instance) startRuntimes() error { return nil }

// stopRuntimes runs once, even if startRuntimes failed or never ran.
func (i *instance) stopRuntimes() {}

func (d *Daemon) addRuntimesRoutes(*apiserver.Server) {}
