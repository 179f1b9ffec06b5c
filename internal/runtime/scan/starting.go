package scan

import (
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
)

// The longest expected times from a request until its address is on an interface. A CNI
// plugin configures it at once, and Docker only after it has created the container's process.
const (
	cniConfigurationTimeout    = 3 * time.Second
	dockerConfigurationTimeout = 30 * time.Second
)

// ProtectStartingContainer must precede a release of id that its runtime did not send, at the loop time now.
// A scan cannot find the address of a container that is still starting.
func ProtectStartingContainer(local *allocator.Allocator, id string, now time.Duration) {
	allocation, _ := local.LookupID(id)
	// The plugin sends the namespace, but that of a Docker container is known only once a scan has found its address.
	switch age := now - allocation.RequestedAt; {
	case allocation.Kind == container.KindCNI && allocation.Namespace.IsKnown():
		local.MarkStarting(id, cniConfigurationTimeout-age)
	case allocation.Kind == container.KindDocker && !allocation.Namespace.IsKnown():
		local.MarkStarting(id, dockerConfigurationTimeout-age)
	}
}
