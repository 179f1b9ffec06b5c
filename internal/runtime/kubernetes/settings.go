package kubernetes

import (
	"cmp"
	"encoding/json"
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
	// IsFounding, which is set only in the node's copy, saves agent.hasSeenNoCluster.
	IsFounding bool `json:"founding,omitempty"`
	// ConflictingID, which is set only in the node's copy, is the last recorded ID if that differs from ClusterID.
	ConflictingID string `json:"conflicting_id,omitempty"`
	// InstallationID, which is set only in the node's copy, saves agent.confirmedInstallationID.
	InstallationID string `json:"installation_id,omitempty"`
}

func (s settings) isEqual(other settings) bool {
	return s.Site == other.Site && s.MachineID == other.MachineID && s.ClusterID == other.ClusterID &&
		slices.Equal(s.Seeds, other.Seeds) && slices.Equal(s.ServiceCIDRs, other.ServiceCIDRs)
}

func (o *options) getSettingsPath() string { return filepath.Join(o.dataDirectory, "kubernetes.json") }

// loadSettings returns zero settings if the copy is missing or damaged, since the API server has them all.
func (o *options) loadSettings() (loaded settings) {
	if contents, err := os.ReadFile(o.getSettingsPath()); err != nil || json.Unmarshal(contents, &loaded) != nil {
		return settings{}
	}
	return loaded
}

func (o *options) saveSettings(values settings) error {
	contents, _ := json.Marshal(values) // Strings always encode.
	return nodefs.UpdateFile(o.getSettingsPath(), contents, 0o600)
}

// saveNodeSettings saves no cluster's ID before the daemon has joined it, because it may be a wrong value.
func (a *agent) saveNodeSettings() error {
	if a.recordedID == a.joinedID {
		a.confirmedInstallationID = cmp.Or(a.installationID, a.confirmedInstallationID)
	}
	saved := a.settings
	saved.InstallationID = a.confirmedInstallationID
	saved.ClusterID, saved.IsFounding, saved.ConflictingID = a.joinedID, a.hasSeenNoCluster, a.getConflictingID()
	err := a.options.saveSettings(saved)
	if err == nil {
		a.savedSettings = saved
	}
	return err
}

// hasReplacedSettings reports whether the node's copy has another cluster or site than this agent
// knows, as after a late mount of the data directory's disk. It stays true until prepareSettings.
func (a *agent) hasReplacedSettings() bool {
	if current := a.options.loadSettings(); current.ClusterID != "" && (current.ClusterID != a.savedSettings.ClusterID || current.Site != a.savedSettings.Site) {
		a.wereSettingsReplaced = true
	}
	return a.wereSettingsReplaced
}

// formatEnvironment returns the daemon's variables.
func (o *options) formatEnvironment(values settings) []string {
	return o.appendVariables(os.Environ(), values)
}

// appendVariables adds the node's settings to the variables of a pod.
func (o *options) appendVariables(variables []string, values settings) []string {
	// The value settings.service-cidr may name the Services of other sites.
	serviceCIDRs := strings.Join(values.ServiceCIDRs, ",")
	for _, variable := range variables {
		if configured, isFound := strings.CutPrefix(variable, "RINGLET_SERVICE_CIDR="); isFound {
			serviceCIDRs = strings.Trim(serviceCIDRs+","+configured, ",")
		}
	}
	return append(variables,
		"RINGLET_NAME="+o.nodeName, "RINGLET_SITE="+values.Site, "RINGLET_MACHINE_ID="+values.MachineID,
		"RINGLET_CLUSTER_ID="+values.ClusterID, "RINGLET_JOIN="+strings.Join(values.Seeds, ","),
		"RINGLET_LISTEN="+o.formatPeerEndpoint(o.hostIP), "RINGLET_METRICS_LISTEN="+net.JoinHostPort(o.hostIP.String(), o.metricsPort),
		"RINGLET_DATA_DIR="+o.dataDirectory, "RINGLET_RUNTIME_DIR="+o.runtimeDirectory, "RINGLET_SERVICE_CIDR="+serviceCIDRs)
}
