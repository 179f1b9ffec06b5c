package plugin

import (
	"ringlet/internal/platform/veth"
	"ringlet/internal/runtime/cni/spool"
)

// detachLeakedNamespace follows a refusal of request. If an earlier ADD of its ID has put the address into another
// namespace, in which nothing runs any more, it deletes that interface and returns true. Podman 4.3 leaks
// such a namespace when it restarts a container with a user namespace, and never sends its DEL.
func (c *invocation) detachLeakedNamespace(request *addRequest) bool {
	allocation, err := c.callDaemon("GET", formatAllocationPath(request.id), "")
	earlier := decodeNamespace(allocation.Get("netns"))
	if err != nil || isNamedBy(earlier, spool.Entry{Namespace: request.namespace}) {
		return false
	}
	pair, err := veth.Open(request.id, earlier.Path, c.getenv("CNI_IFNAME"))
	if err != nil {
		return false
	}
	defer pair.Close()
	// The path may have become that of another container.
	if pair.Namespace == nil || !isNamedBy(earlier, spool.Entry{Namespace: pair.Namespace.Reference}) {
		return false
	}
	// Without the address, the earlier ADD may still be running.
	configured, _ := pair.ListAddresses()
	if !hasCommonAddress(configured, listAllocatedAddresses(allocation)) || pair.Namespace.MayHaveThread() {
		return false
	}
	return pair.DeleteContainerEnd() == nil
}
