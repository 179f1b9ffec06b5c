// Package poolagent is the interface through which a node's programs get the chart's pools from the Kubernetes agent.
// It is HTTP and JSON, with the errors of the daemon's API. The CNI plugins link this package.
package poolagent

// These files are in the runtime directory.
const (
	// SocketName has a listener while an agent runs the daemon.
	SocketName = "agent-pools.sock"
	// UnusedLockName has an open file description lock while the agent's current view shows neither a pool nor an
	// annotated namespace. Unlike a file's contents, a lock ends with its process.
	UnusedLockName = "agent-pools-unused.lock"
)

const (
	// PolicyPath answers the POST of a PolicyRequest with a Policy.
	PolicyPath = "/v1/policy"
	// DeclaredPath answers a GET with the names of the chart's pools, from a new request to the API server.
	DeclaredPath = "/v1/declared"
)

// PolicyRequest describes a pod that is starting.
type PolicyRequest struct {
	Network   string `json:"network"`
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
	UID       string `json:"uid"`
	// Pool is the pod's own annotation.
	Pool string `json:"pool"`
}

// Policy decides the pool of a pod.
type Policy struct {
	// Pool is the namespace's annotation, which the plugin refuses unless it is in Permitted.
	Pool      string   `json:"pool,omitempty"`
	Permitted []string `json:"permitted,omitempty"`
}
