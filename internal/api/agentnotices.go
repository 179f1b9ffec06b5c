package api

import "path/filepath"

// GetAgentNoticesPath names the file in which the Kubernetes agent lists its notices, one per line.
func GetAgentNoticesPath(runtimeDirectory string) string {
	return filepath.Join(runtimeDirectory, "agent-notices")
}
