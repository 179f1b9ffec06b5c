package plugin

import (
	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni/spool"
)

// vacateEarlierNamespace follows a refusal of request. It returns the other namespace of an earlier ADD of the ID.
// isVacated means that nothing runs there any more, and that its path is gone or this call has deleted its interface.
// Podman 4.3 leaks such a namespace when it restarts a container with a user namespace, and never sends its DEL.
func (c *invocation) vacateEarlierNamespace(request *addRequest) (earlier netns.Reference, isVacated bool) {
	allocation, err := c.callDaemon("GET", formatAllocationPath(request.id), "")
	earlier = decodeNamespace(allocation.Get("netns"))
	if err != nil || isNamedBy(earlier, spool.Entry{Namespace: request.namespace}) {
		return earlier, false
	}
	pair, err := veth.Open(request.id, earlier.Path, c.getenv("CNI_IFNAME"))
	if err != nil {
		return earlier, false
	}
	defer pair.Close()
	// The path may have become that of another container.
	if pair.Namespace == nil || !isNamedBy(earlier, spool.Entry{Namespace: pair.Namespace.Reference}) {
		return earlier, !earlier.MayHaveThread()
	}
	// Without the address, the earlier ADD may still be running.
	configured, _ := pair.ListAddresses()
	if !hasCommonAddress(configured, listAllocatedAddresses(allocation)) || pair.Namespace.MayHaveThread() {
		return earlier, false
	}
	return earlier, pair.DeleteContainerEnd() == nil
}
