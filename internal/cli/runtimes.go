package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlet/internal/daemon"
)

// addRuntimesFlags adds the daemon's flags for container runtimes.
func addRuntimesFlags(*pflag.FlagSet, *daemon.RuntimesConfig) {}

func (app *application) newRuntimesCommands() []*cobra.Command { return nil }
