package kubernetes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
)

const (
	maxSeedCount = 8
	defaultSite  = "default"
	// uninitializedTaint is on a node until its cloud controller has added the zone label.
	uninitializedTaint = "node.cloudprovider.kubernetes.io/uninitialized"
)

// settings are the daemon's settings that come from the API server. The node
// keeps a copy, so that the daemon starts while the API server is unreachable.
type settings struct {
	Site      string   `json:"site"`
	MachineID string   `json:"machine_id"`
	ClusterID string   `json:"cluster_id"`
	Seeds     []string `json:"seeds"`
}

func (s settings) equals(other settings) bool {
	return s.Site == other.Site && s.MachineID == other.MachineID && s.ClusterID == other.ClusterID && slices.Equal(s.Seeds, other.Seeds)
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
	return renameio.WriteFile(o.getSettingsPath(), contents, 0o600)
}

// formatEnvironment returns the daemon's variables.
func (o *options) formatEnvironment(values settings) []string {
	return append(os.Environ(),
		"RINGLET_NAME="+o.nodeName, "RINGLET_SITE="+values.Site, "RINGLET_MACHINE_ID="+values.MachineID,
		"RINGLET_CLUSTER_ID="+values.ClusterID, "RINGLET_JOIN="+strings.Join(values.Seeds, ","),
		"RINGLET_LISTEN="+net.JoinHostPort(o.hostIP, o.peerPort), "RINGLET_METRICS_LISTEN="+net.JoinHostPort(o.hostIP, o.metricsPort),
		"RINGLET_DATA_DIR="+o.dataDirectory, "RINGLET_RUNTIME_DIR="+o.runtimeDirectory, "RINGLET_KEY_FILE="+o.keyFile)
}

// discovery is what the API server says.
type discovery struct {
	settings
	// isFounder means that no cluster is known, and that this node is to found it.
	isFounder bool
}

// discoverSettings asks the API server. The node's previous cluster always stays.
// localClusterID is the running daemon's cluster, if any, which is recorded if no other is.
func (a *agent) discoverSettings(ctx context.Context, localClusterID string) (discovery, error) {
	var found discovery
	self, err := a.server.getNode(ctx)
	if err != nil {
		return found, err
	}
	if slices.ContainsFunc(self.Spec.Taints, func(taint struct{ Key string }) bool { return taint.Key == uninitializedTaint }) {
		return found, errors.New("the cloud controller has not initialized the node, so its zone is unknown")
	}
	// A site is permanent, so a label that changes later does not apply.
	found.Site = cmp.Or(a.options.site, a.settings.Site, self.Metadata.Labels[a.options.siteLabel], defaultSite)
	info := self.Status.NodeInfo
	found.MachineID = map[string]string{"machineID": info.MachineID, "systemUUID": info.SystemUUID, "providerID": self.Spec.ProviderID}[a.options.machineIDSource]

	pods, err := a.server.samplePods(ctx)
	if err != nil {
		return found, err
	}
	found.Seeds = slices.Concat(a.options.extraSeeds, a.selectSeeds(pods))
	known := cmp.Or(a.options.clusterID, a.settings.ClusterID)
	recorded, err := a.server.recordClusterID(ctx, cmp.Or(known, localClusterID))
	if err != nil && known == "" {
		return found, fmt.Errorf("read or record the cluster's ID: %w", err)
	}
	if found.ClusterID = cmp.Or(known, recorded); recorded != "" && recorded != found.ClusterID {
		a.logger.Error("this node belongs to another cluster than the recorded one; addresses may be in use twice",
			"cluster", found.ClusterID, "recorded_cluster", recorded, "configmap", a.options.recordName)
	}
	found.isFounder = found.ClusterID == "" && selectFounder(pods) == a.options.nodeName
	return found, nil
}

func isRunning(candidate pod) bool {
	return candidate.Status.Phase == "Running" && candidate.Status.HostIP != ""
}

func isReady(candidate pod) bool {
	return isRunning(candidate) && slices.Contains(candidate.Status.Conditions, podCondition{"Ready", "True"})
}

func filterPods(pods []pod, isSelected func(pod) bool) []pod {
	return slices.DeleteFunc(slices.Clone(pods), func(candidate pod) bool { return !isSelected(candidate) })
}

// seedOrder differs between agents, which spreads them over the seeds.
var seedOrder = maphash.MakeSeed()

// selectSeeds returns the endpoints of some ready pods. Before any is ready, all
// agents select the same running pods, whose daemons then vote on the founding.
func (a *agent) selectSeeds(pods []pod) (seeds []string) {
	candidates := filterPods(pods, func(candidate pod) bool { return isReady(candidate) && candidate.Spec.NodeName != a.options.nodeName })
	slices.SortFunc(candidates, func(left, right pod) int {
		return cmp.Compare(maphash.String(seedOrder, left.Status.HostIP), maphash.String(seedOrder, right.Status.HostIP))
	})
	if len(candidates) == 0 {
		candidates = filterPods(pods, isRunning)
	}
	for _, candidate := range candidates[:min(len(candidates), maxSeedCount)] {
		seeds = append(seeds, net.JoinHostPort(candidate.Status.HostIP, a.options.peerPort))
	}
	slices.Sort(seeds)
	return slices.Compact(seeds)
}

// selectFounder returns the node that is to run init, or "". A ready pod proves
// that a cluster exists. Waiting for most pods lets the nodes that hold the state
// of an unrecorded cluster answer init, which then founds nothing.
func selectFounder(pods []pod) string {
	running := filterPods(pods, isRunning)
	if 2*len(running) <= len(pods) || slices.ContainsFunc(running, isReady) {
		return ""
	}
	return running[0].Spec.NodeName
}
