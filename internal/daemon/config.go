package daemon

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/fencehook"
	"ringlet/internal/platform/storage"
	"ringlet/internal/runtime/history"
	"ringlet/internal/runtime/routes"
)

// Limits on the configuration.
const (
	maxNameBytes     = 253
	maxSiteBytes     = 63
	maxEndpointBytes = 255
	maxSeedCount     = 256
)

// Config is the configuration of a daemon. docs/reference/configuration.md describes each value.
type Config struct {
	Block block.Block
	// ServiceCIDRs are virtual addresses, which are on no interface and have no route.
	ServiceCIDRs []netip.Prefix
	Name, Site   string
	// KeepsStoredSite is set by api.SiteLabelVariable. It has no flag.
	KeepsStoredSite bool
	// MachineID defaults to /etc/machine-id, or else the DMI UUID.
	MachineID         string
	Listen, Advertise string
	Seeds             []string
	// ClusterID, if not zero, is the only cluster that the daemon joins.
	ClusterID replica.ClusterID
	// InitListenDuration shortens init in tests. It has no flag.
	InitListenDuration time.Duration
	KeyFile            string
	Storage            storage.Options
	ReuseDelay         time.Duration
	// FenceHook is disabled if its Path is empty.
	FenceHook fencehook.Hook
	History   history.Limits
	// HistoryHandler, which may block or be nil, receives a record of each allocation and release.
	HistoryHandler slog.Handler
	// FlushHistory, unless nil, writes the records that HistoryHandler has buffered.
	FlushHistory  func() error
	InstallRoutes routes.Mode
	Masquerades   bool
	AcceptsVXLAN  bool
	VXLANPort     uint16
	// BGPSocket is the control socket of BIRD, or "".
	BGPSocket     string
	MetricsListen string
	Version       string
	Runtimes      RuntimesConfig
	// PollsDataDirectory saves an inotify instance, of which a user has 128 by default.
	// It is off because polling wakes an idle daemon and notices a deletion later.
	// Turn it on to run many daemons on one machine. See journal/stale-state-detection.md.
	PollsDataDirectory bool
}

func (c *Config) validateValues() error {
	problems := []error{
		api.ValidateText("--name", c.Name, maxNameBytes),
		c.getRoutesConfig().Validate(),
		c.History.Validate(),
	}
	if strings.HasPrefix(strings.TrimSpace(c.Name), "#") {
		problems = append(problems, fmt.Errorf("--name %q starts with \"#\", so an inventory would read it as a comment; choose another name", c.Name))
	}
	if c.Site != "" || !c.KeepsStoredSite {
		problems = append(problems, api.ValidateText("--site", c.Site, maxSiteBytes))
	}
	if c.MachineID != "" {
		problems = append(problems, api.ValidateText("--machine-id", c.MachineID, maxNameBytes))
	}
	if c.Advertise != "" {
		problems = append(problems, validateEndpoint("--advertise", c.Advertise))
	}
	if len(c.Seeds) > maxSeedCount {
		problems = append(problems, fmt.Errorf("--join lists %d seeds; the limit is %d, and a few per site are enough", len(c.Seeds), maxSeedCount))
	}
	for _, seed := range c.Seeds {
		problems = append(problems, validateEndpoint("--join", seed))
	}
	if c.ReuseDelay < 0 {
		problems = append(problems, fmt.Errorf("--reuse-delay %s is negative", c.ReuseDelay))
	}
	if c.FenceHook.Path != "" {
		if _, err := exec.LookPath(c.FenceHook.Path); err != nil {
			problems = append(problems, fmt.Errorf("--fence-hook must be an executable file: %w", err))
		}
		if c.FenceHook.Timeout <= 0 {
			problems = append(problems, fmt.Errorf("--fence-hook-timeout %s is not positive", c.FenceHook.Timeout))
		}
	}
	return errors.Join(problems...)
}

func validateEndpoint(flag, endpoint string) error {
	host, portText, splitErr := net.SplitHostPort(endpoint)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || host == "" || strings.ContainsAny(host, " /") || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%s %q is not an endpoint that a peer can dial; write HOST:PORT", flag, endpoint)
	}
	return api.ValidateText(flag, endpoint, maxEndpointBytes)
}
