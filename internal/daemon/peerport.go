package daemon

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/firewall"
	"ringlet/internal/runtime/cni/portrecord"
)

const peerPortCheckInterval = 5 * time.Second

// protectPeerPort keeps a chained portmap, whose mappings no plugin of Ringlet sees, from diverting the peers' connections.
func (i *instance) protectPeerPort() {
	listener, err := netip.ParseAddrPort(fmt.Sprint(i.transport.Address()))
	if err != nil || listener.Addr().IsLoopback() {
		return
	}
	failureLog := rate.Sometimes{First: 1}
	setExemption := func(isExempt bool) {
		rules, err := firewall.Open()
		if err == nil {
			defer rules.Close()
			err = rules.SetListenerExemption(listener, isExempt)
		}
		if err != nil {
			failureLog.Do(func() {
				i.logger.Warn("cannot exempt the peer port from port mappings", "listener", listener, "error", err)
			})
		}
	}
	for isNeeded := false; ; {
		// The rule would turn on connection tracking on a host without NAT.
		isNeeded = isNeeded || (i.hasCNIContainer() && hasNAT())
		if isNeeded {
			setExemption(true)
		}
		select {
		case <-time.After(peerPortCheckInterval):
		case <-i.lifetime.Done():
			if isNeeded {
				setExemption(false)
			}
			return
		}
	}
}

// hasCNIContainer also reads the allocations, which outlast a deletion of the runtime directory.
func (i *instance) hasCNIContainer() bool {
	if len(portrecord.ListPendingDeletes(i.config.Storage.RuntimeDirectory)) > 0 {
		return true
	}
	allocations, _ := i.node.Allocator.ListAllocations()
	return slices.ContainsFunc(allocations, func(allocation allocator.Allocation) bool {
		return allocation.Kind == allocator.KindCNI && allocation.Namespace.IsKnown()
	})
}

func hasNAT() bool {
	rules, err := firewall.Open()
	if err != nil {
		return false
	}
	defer rules.Close()
	return rules.HasNAT()
}
