package daemon

import (
	"time"

	"ringlet/internal/core/allocator"
)

// The longest expected times from a request until its address is on an interface. A CNI
// plugin configures it at once, and Docker only after it has created the container's process.
const (
	cniConfigurationTimeout    = 3 * time.Second
	dockerConfigurationTimeout = 30 * time.Second
)

// protectStartingContainer must precede a release of id that its runtime did not send.
// A scan cannot find the address of a container that is still starting.
func (i *instance) protectStartingContainer(id string) {
	allocation, _ := i.node.Allocator.LookupID(id)
	isCNI := allocation.Kind == allocator.KindCNI
	if !isCNI && allocation.Kind != allocator.KindDocker {
		return
	}
	// The plugin sends the namespace, but that of a Docker container is known only once a scan has found its address.
	if allocation.Namespace.IsKnown() != isCNI {
		return
	}
	timeout := dockerConfigurationTimeout
	if isCNI {
		timeout = cniConfigurationTimeout
	}
	i.node.Allocator.MarkStarting(id, allocation.RequestedAt+timeout-i.loop.Now())
	i.loop.Post(func() { i.node.Gate.ExpectConfiguration(allocation.Offset, allocation.RequestedAt+timeout) })
}
