package plugin

import (
	"fmt"
	"net/netip"
	"time"

	"ringlet/internal/platform/conntrack"
	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/netns"
	"ringlet/internal/runtime/cni"
)

const (
	// delegationTimeout is the time after which the plugin does the work of a paused daemon itself.
	delegationTimeout = 100 * time.Millisecond
	// maxInlineFlowCount is the largest conntrack table that the plugin reads itself, which takes about 2 ms.
	maxInlineFlowCount = 1000
)

// delegateToDaemon reports whether the daemon has accepted work for which the
// kernel would keep this process, and so the runtime, waiting.
func (c *invocation) delegateToDaemon(path, body string) (isAccepted bool) {
	attempt := *c
	attempt.replyTimeout, attempt.retriesConnection = delegationTimeout, false
	_, err := attempt.callDaemon("POST", path, body)
	return err == nil
}

// delegatePairDeletion implements veth.Deleter.
func (c *invocation) delegatePairDeletion(name string, index uint32) bool {
	return c.delegateToDaemon(cni.PairDeletionPath, fmt.Sprintf(`{"name":%s,"index":%d}`, c.encodeString(name), index))
}

// setMappings replaces the mappings of owner, and makes the UDP flows to the changed ports follow.
func (c *invocation) setMappings(owner hostport.Owner, mappings []hostport.Mapping) error {
	change, err := owner.SetMappings(mappings)
	endpoints, deleteFlows := change.ListUDPEndpoints(), change.DeleteStaleUDPFlows
	if err == nil && len(mappings)+len(endpoints) == 0 && !hostport.IsInterfaceGone(owner.HostInterface) {
		// An earlier DEL may have been killed after its commit. It deletes the interface after the flows.
		endpoints, deleteFlows = c.listConfiguredUDPEndpoints(), func() { hostport.DeleteStaleUDPFlows(endpoints) }
	}
	if len(endpoints) > 0 && (conntrack.CountFlows() <= maxInlineFlowCount || !c.delegateFlowDeletion(endpoints)) {
		deleteFlows()
	}
	return err
}

func (c *invocation) delegateFlowDeletion(endpoints []netip.AddrPort) bool {
	texts := make([]string, len(endpoints))
	for index, endpoint := range endpoints {
		texts[index] = endpoint.String()
	}
	own, _ := netns.Resolve("/proc/self/ns/net") // The daemon refuses the inode 0.
	body := fmt.Sprintf(`{"endpoints":%s,"netns_inode":%d}`, c.encodeStrings(texts), own.Inode)
	return c.delegateToDaemon(cni.FlowDeletionPath, body)
}
