package kubernetes

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ringlet/internal/runtime/kubernetes/nodefs"
)

// settings are the daemon's settings that come from the API server. The node
// keeps a copy, so that the daemon starts while the API server is unreachable.
type settings struct {
	Site         string   `json:"site"`
	MachineID    string   `json:"machine_id"`
	ClusterID    string   `json:"cluster_id"`
	Seeds        []string `json:"seeds"`
	ServiceCIDRs []string `json:"service_cidrs"`
	// Runtime is the container runtime, as NAME://VERSION. The daemon does not use it.
	Runtime string `json:"runtime,omitempty"`
	// Only the node's copy has these fields, which save the clusterRecord.
	IsFounding     bool   `json:"founding,omitempty"`
	ConflictingID  string `json:"conflicting_id,omitempty"`
	InstallationID string `json:"installation_id,omitempty"`
}

func (s settings) isEqual(other settings) bool {
	return s.Site == other.Site && s.MachineID == other.MachineID && s.ClusterID == other.ClusterID &&
		slices.Equal(s.Seeds, other.Seeds) && slices.Equal(s.ServiceCIDRs, other.ServiceCIDRs)
}

func (o *options) getSettingsPath() string { return filepath.Join(o.dataDirectory, "kubernetes.json") }

// readSettings returns zero settings if the copy is missing or damaged, since the API server has them all.
func (o *options) readSettings() settings { return nodefs.LoadJSON[settings](o.getSettingsPath()) }

func (o *options) writeSettings(values settings) error {
	return nodefs.SaveJSON(o.getSettingsPath(), values)
}

func (a *agent) saveSettings() error {
	saved := a.record.saveTo(a.settings)
	err := a.options.writeSettings(saved)
	if err == nil {
		a.savedSettings = saved
	}
	return err
}

// hasReplacedSettings reports whether the node's copy has another cluster or site than this agent
// knows, as after a late mount of the data directory's disk.
func (a *agent) hasReplacedSettings() bool {
	current, known := a.options.readSettings(), a.savedSettings
	return current.ClusterID != "" && (current.ClusterID != known.ClusterID || current.Site != known.Site)
}

// formatEnvironment returns the daemon's variables.
func (o *options) formatEnvironment(values settings) []string {
	// The value settings.service-cidr may name the Services of other sites.
	serviceCIDRs := strings.Trim(strings.Join(values.ServiceCIDRs, ",")+","+os.Getenv("RINGLET_SERVICE_CIDR"), ",")
	return append(os.Environ(),
		"RINGLET_NAME="+o.nodeName, "RINGLET_SITE="+values.Site, "RINGLET_MACHINE_ID="+values.MachineID,
		"RINGLET_CLUSTER_ID="+values.ClusterID, "RINGLET_JOIN="+strings.Join(values.Seeds, ","),
		"RINGLET_LISTEN="+o.formatPeerEndpoint(o.hostIP),
		"RINGLET_METRICS_LISTEN="+net.JoinHostPort(o.hostIP.String(), o.metricsPort),
		"RINGLET_DATA_DIR="+o.dataDirectory, "RINGLET_RUNTIME_DIR="+o.runtimeDirectory,
		"RINGLET_SERVICE_CIDR="+serviceCIDRs)
}
