package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/daemon"
	"ringlet/internal/platform/fencehook"
	"ringlet/internal/platform/nodemount"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/history"
	"ringlet/internal/runtime/routes"
)

// daemonFlags holds the daemon's configuration, and the flags that need parsing first.
type daemonFlags struct {
	config              daemon.Config
	cidr, gateway       string
	clusterID           string
	exclusions          []string
	serviceCIDRs        []string
	logLevel, logFormat string
}

func (app *application) newDaemonCommand() *cobra.Command {
	var values daemonFlags
	command := &cobra.Command{
		Use:   "daemon",
		Short: "Run this host's allocator",
		Long: "Run this host's allocator.\n\n" +
			"Every flag can also be a key in the config file, or an environment variable such\n" +
			"as RINGLET_KEY_FILE. Flags override variables, which override the file.",
		Example: "  ringlet daemon --cidr 10.32.0.0/12 --site a --join a-001:6790,b-001:6790,c-001:6790",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := values.buildConfig(app.runtimeDirectory)
			if err != nil {
				return err
			}
			output := &serialWriter{output: command.ErrOrStderr()}
			logWriter := newLogWriter(output)
			defer closeLogWriter(logWriter)
			logger, err := values.newLogger(logWriter)
			if err != nil {
				return err
			}
			// The history has its own queue, so that a burst of its lines displaces no error.
			historyWriter := &batchWriter{output: output}
			history, _ := values.newLogger(historyWriter)
			config.HistoryHandler, config.FlushHistory = history.Handler(), historyWriter.Flush
			return runDaemon(command.Context(), config, logger)
		},
	}
	flags, config := command.Flags(), &values.config
	flags.SortFlags = false
	flags.StringVar(&values.cidr, "cidr", "", "the cluster's address block, as a `CIDR`; the same on every host (required)")
	flags.StringVar(&values.gateway, "gateway", "", "gateway `IP`, never allocated (default: the first address after the network address)")
	flags.StringSliceVar(&values.exclusions, "exclude", nil, "`CIDR` or address that is never allocated; repeatable")
	flags.StringSliceVar(&values.serviceCIDRs, "service-cidr", nil, "`CIDR` of virtual addresses, such as Kubernetes Services, that no block may overlap; repeatable")
	flags.StringVar(&config.Name, "name", "", "this host's `name` (default: the host name)")
	flags.StringVar(&config.Site, "site", "default", "`name` of this host's data centre; permanent once the host has joined")
	flags.StringVar(&config.Listen, "listen", "0.0.0.0:6790", "`IP:PORT` for peers; a specific IP is also the source of outgoing connections")
	flags.StringVar(&config.Advertise, "advertise", "", "`HOST:PORT` that peers dial (default: --listen, or the address that routes to the seeds)")
	flags.StringSliceVar(&config.Seeds, "join", nil, "seeds, as `HOST:PORT,...`; may include this host")
	flags.StringVar(&values.clusterID, "cluster-id", "", "join only the cluster with this `ID`, which init prints, and never found one")
	addKeyFileFlag(flags, &config.KeyFile)
	addDataDirectoryFlag(flags, &config.Storage.DataDirectory)
	addLocationDirectoryFlag(flags, &config.Storage.LocationDirectory)
	flags.BoolVar(&config.PollsDataDirectory, "poll-data-dir", false, "check --data-dir for deletion every 2s instead of with inotify; for many daemons on one machine")
	flags.DurationVar(&config.ReuseDelay, "reuse-delay", node.DefaultReuseDelay, "how long a host prefers its other free addresses to a released one; a host without others reuses it sooner")
	config.History.Retention = history.DefaultLimits.Retention
	flags.Var((*durationWithDays)(&config.History.Retention), "history-retention",
		"how long the history of addresses is kept, such as 90d or 12h; 0 turns it off")
	flags.Int64Var(&config.History.MaxMiB, "history-max-mib", history.DefaultLimits.MaxMiB,
		"limit on the history in --data-dir, with the copies for peers, in `MiB`")
	flags.StringVar(&config.FenceHook.Path, "fence-hook", "", "executable `file` that reports which unreachable machines are gone for good")
	flags.DurationVar(&config.FenceHook.Timeout, "fence-hook-timeout", fencehook.DefaultTimeout, "limit on one run of the fence hook")
	flags.StringVar(&config.MachineID, "machine-id", "", "`ID` of this machine for peers' fence hooks (default: /etc/machine-id)")
	flags.StringVar((*string)(&config.InstallRoutes), "install-routes", "none",
		"`routes` to keep in the kernel: none, auto (to every host, in VXLAN unless it is on this link), vxlan (always in VXLAN), all (to the hosts on this link) or own (only this host's CIDRs)")
	flags.Uint16Var(&config.VXLANPort, "vxlan-port", routes.DefaultVXLANPort, "UDP `port` of VXLAN; the same on every host")
	flags.BoolVar(&config.AcceptsVXLAN, "accept-vxlan", false, "with --install-routes all or own, also accept VXLAN packets, while hosts switch modes")
	flags.StringVar(&config.BGPSocket, "bgp-socket", "", "control `socket` of BIRD, whose dead BGP sessions and missing routes count as routing problems")
	flags.BoolVar(&config.Masquerades, "masquerade", false, "give connections that leave the cluster's blocks this host's source address")
	flags.StringVar(&config.MetricsListen, "metrics-listen", "", "`IP:PORT` for /metrics, /healthz and /readyz")
	flags.StringVar(&values.logLevel, "log-level", "info", "lowest `level` that is logged: debug, info, warn or error")
	flags.StringVar(&values.logFormat, "log-format", "text", "`format` of log records: text or json")
	addRuntimesFlags(flags, &config.Runtimes)
	return command
}

func addKeyFileFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, keyFileFlag, "/etc/ringlet/cluster.key", "cluster key `file`, from ringlet keygen")
}

func addDataDirectoryFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, dataDirectoryFlag, "/var/lib/ringlet", "`directory` of the durable state")
}

func (f *daemonFlags) buildConfig(runtimeDirectory string) (daemon.Config, error) {
	config := f.config
	config.Storage.RuntimeDirectory, config.Version, config.Seeds = runtimeDirectory, getVersion(), splitList(config.Seeds)
	config.Storage.LocationDirectory = selectLocationDirectory(config.Storage, config.KeyFile)
	if site, isSet := os.LookupEnv(api.SiteLabelVariable); isSet {
		config.Site, config.KeepsStoredSite = site, true
	}
	config.Name, config.Site = strings.TrimSpace(config.Name), strings.TrimSpace(config.Site)
	config.InstallRoutes = routes.Mode(strings.ToLower(strings.TrimSpace(string(config.InstallRoutes))))
	var clusterErr, blockErr, nameErr, hookErr, mountErr error
	config.Storage.FileSystem, mountErr = nodemount.NewFileSystem()
	locationErr := checkLocationDirectory(config.Storage)
	config.Block, blockErr = f.parseBlock()
	config.ClusterID, clusterErr = parseClusterID(strings.TrimSpace(f.clusterID))
	for _, text := range splitList(f.serviceCIDRs) {
		prefix, err := parsePrefixOrAddress(text)
		if err != nil {
			return config, fmt.Errorf("--service-cidr %w", err)
		}
		config.ServiceCIDRs = append(config.ServiceCIDRs, prefix.Masked())
	}
	if config.Name == "" {
		config.Name, nameErr = os.Hostname()
	}
	if config.FenceHook.Path != "" {
		config.FenceHook.Path, hookErr = filepath.Abs(config.FenceHook.Path)
	}
	return config, errors.Join(clusterErr, blockErr, nameErr, hookErr, mountErr, locationErr)
}

func (f *daemonFlags) parseBlock() (block.Block, error) {
	if f.cidr == "" {
		return block.Block{}, errors.New(`--cidr is required: pass --cidr 10.32.0.0/12, or write cidr = "10.32.0.0/12" in ` + defaultConfigPath)
	}
	prefix, err := netip.ParsePrefix(strings.TrimSpace(f.cidr))
	if err != nil {
		return block.Block{}, fmt.Errorf("--cidr %q is not a CIDR such as 10.32.0.0/12", f.cidr)
	}
	options, err := parseBlockOptions(f.gateway, splitList(f.exclusions))
	if err != nil {
		return block.Block{}, err
	}
	return block.New(prefix, options.Gateway, options.Exclusions)
}

func parseAddress(text string) (netip.Addr, error) {
	address, err := netip.ParseAddr(strings.TrimSpace(text))
	if err != nil {
		return address, fmt.Errorf("%q is not an IP address such as 10.32.0.9", text)
	}
	return address, nil
}

// splitList splits the elements of a list flag at white space, and drops repeats.
func splitList(elements []string) []string {
	var values []string
	for value := range strings.FieldsSeq(strings.Join(elements, " ")) {
		if !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

func (f *daemonFlags) newLogger(output io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(f.logLevel)) != nil {
		return nil, fmt.Errorf("--log-level %q is not debug, info, warn or error", f.logLevel)
	}
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: formatStringer}
	switch strings.ToLower(f.logFormat) {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("--log-format %q is not text or json", f.logFormat)
	}
}

// runDaemon connects a daemon to its process: Go runtime, signals and systemd.
func runDaemon(ctx context.Context, config daemon.Config, logger *slog.Logger) error {
	tuneRuntime()
	if err := wakeup.UseKernelTimer(); err != nil {
		return err
	}
	ctx, stopSignals := signal.NotifyContext(ctx, syscall.SIGTERM, syscall.SIGINT)
	defer stopSignals()
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	defer signal.Stop(reloadSignals)
	// Without a handler, a write to a closed log pipe would end the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	running, err := daemon.Start(config, logger)
	if err != nil && !errors.Is(err, daemon.ErrHasLeft) {
		return err
	}
	if _, err := systemd.SdNotify(true, systemd.SdNotifyReady); err != nil {
		logger.Warn("cannot notify systemd", "error", err)
	}
	if running == nil {
		// An exit with 0 after the notification keeps systemd from restarting the unit.
		logger.Warn(daemon.ErrHasLeft.Error())
		return nil
	}
	result := make(chan error)
	go func() { result <- running.Wait(ctx) }()
	for {
		select {
		case <-reloadSignals:
			_, _ = running.ReloadKeys() // It logs its result.
		case err := <-result:
			return err
		}
	}
}

// minProcessorCount lets requests join a commit while another one's fdatasync holds a processor.
const minProcessorCount = 2

// maxProcessorCount bounds the memory that the Go runtime keeps per processor. A fourth
// also adds a tenth to the CPU time of concurrent requests; see journal/http-server.md.
const maxProcessorCount = 3

// tuneRuntime sets the defaults of the Go runtime that the environment does not.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(max(runtime.GOMAXPROCS(0), minProcessorCount), maxProcessorCount))
	}
}
