package api

import (
	"path/filepath"
	"time"
)

// ServiceCIDRTimeout is how long the Kubernetes agent repeats a failed request before it replies with the error.
const ServiceCIDRTimeout = 10 * time.Second

// GetServiceCIDRSocketPath names the Unix socket of the Kubernetes agent, which
// answers each connection with one ServiceCIDRReply. Other hosts have no such socket.
func GetServiceCIDRSocketPath(runtimeDirectory string) string {
	return filepath.Join(runtimeDirectory, "agent.sock")
}

// ServiceCIDRReply is the result of a new request to the Kubernetes API server.
type ServiceCIDRReply struct {
	CIDRs []string `json:"cidrs"`
	Error string   `json:"error,omitempty"`
}
