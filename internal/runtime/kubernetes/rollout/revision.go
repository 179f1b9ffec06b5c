package rollout

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ringlet/internal/api"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/runtime/kubernetes/nodefs"
)

// A pod that cannot run its own daemon may have no predecessor to return the node to, as after a
// reboot during a halted rollout. It then runs the fallback: the daemon of the last pod that was ready.

// Revision describes the last pod that was ready on the node.
type Revision struct {
	Revision string `json:"revision"`
	// Variables are the settings of that pod's daemon.
	Variables []string  `json:"variables"`
	Keys      savedKeys `json:"keys"`
}

// GetClusterID returns the --cluster-id of that pod's daemon.
func (r Revision) GetClusterID() string { return findVariable(r.Variables, "RINGLET_CLUSTER_ID") }

// findVariable returns the last value of name, which is the one that a process gets.
func findVariable(variables []string, name string) (lastValue string) {
	for _, variable := range variables {
		if value, isFound := strings.CutPrefix(variable, name+"="); isFound {
			lastValue = value
		}
	}
	return lastValue
}

// FormatEnvironment returns the environment of this process, with the settings of that pod's daemon.
func (r Revision) FormatEnvironment() []string {
	return append(slices.DeleteFunc(os.Environ(), isDaemonVariable), r.Variables...)
}

func isDaemonVariable(variable string) bool { return strings.HasPrefix(variable, "RINGLET_") }

func (p *Pod) getRevisionPath() string {
	return filepath.Join(p.DataDirectory, "kubernetes-revision.json")
}

// LoadRevision returns the zero value if the file is missing or damaged.
func (p *Pod) LoadRevision() Revision { return nodefs.LoadJSON[Revision](p.getRevisionPath()) }

// RecordReadiness makes this pod, whose daemon has environment, keys and status, the node's fallback.
func (p *Pod) RecordReadiness(environment []string, keys []clusterkey.Key, status api.Status) error {
	p.HasBeenReady = true
	p.ProvidesFallback.Store(false)
	variables := slices.DeleteFunc(environment, func(variable string) bool { return !isDaemonVariable(variable) })
	return nodefs.SaveJSON(p.getRevisionPath(), Revision{p.Revision, variables, p.describeKeys(keys, status)})
}

func (p *Pod) getFallbackMarkerPath() string {
	return filepath.Join(p.RuntimeDirectory, "kubernetes-fallback")
}

// SetFallbackMarker tells other pods whether the running daemon is a fallback. The caller holds the daemon's lock.
func (p *Pod) SetFallbackMarker(isFallback bool) error {
	return nodefs.SetMarker(p.getFallbackMarkerPath(), isFallback)
}
