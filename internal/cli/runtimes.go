package cli

import (
	"cmp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlet/internal/daemon"
	"ringlet/internal/runtime/gc"
)

const gcRuntimeUsage = "release the addresses of containers that this `runtime` no longer lists: "

const defaultScanMode = "all"

// scanMode is the pflag.Value of --scan. An empty value, as a template with an unset variable writes, selects the default.
type scanMode string

func (m *scanMode) String() string { return string(*m) }

func (*scanMode) Type() string { return "string" }

func (m *scanMode) Set(text string) error {
	*m = scanMode(cmp.Or(text, defaultScanMode))
	return nil
}

// addRuntimesFlags adds the daemon's flags for container runtimes.
func addRuntimesFlags(flags *pflag.FlagSet, config *daemon.RuntimesConfig) {
	config.Scan = defaultScanMode
	flags.Var((*scanMode)(&config.Scan), "scan", "network `namespaces` to scan before an address is reused: all; or, for several daemons on one machine, peers or off")
	flags.BoolVar(&config.Docker.IsEnabled, "docker", false, "serve Docker's remote IPAM driver")
	flags.StringVar(&config.Docker.SocketPath, "docker-plugin-socket", "/run/docker/plugins/ringlet.sock", "`path` of the Docker driver's socket")
	flags.StringVar(&config.GC.Runtime, "gc-runtime", "auto", gcRuntimeUsage+"auto, none, cri, docker or podman")
	addGCFlags(flags, "gc-", &config.GC)
	flags.DurationVar(&config.GC.Interval, "gc-interval", gc.DefaultInterval, "time between garbage collections")
}

// addGCFlags adds the flags that the daemon and the gc command share.
func addGCFlags(flags *pflag.FlagSet, prefix string, config *daemon.GCConfig) {
	flags.StringVar(&config.SocketPath, prefix+"socket", "", "`path` of the runtime's API socket (default: that of containerd, Docker or Podman)")
	flags.StringSliceVar(&config.Networks, prefix+"network", nil, "`name` of a CNI network to collect, which no other runtime uses; repeatable")
	flags.DurationVar(&config.MinAge, prefix+"min-age", gc.DefaultMinAge, "keep more recent allocations, whose containers may still be starting")
}

func (app *application) newRuntimesCommands() []*cobra.Command {
	return []*cobra.Command{app.newGCCommand()}
}
