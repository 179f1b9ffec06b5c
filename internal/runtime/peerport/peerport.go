// Package peerport keeps other programs' port mappings from diverting the connections of peers.
package peerport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/wakeup"
)

const peerPortCheckInterval = 5 * time.Second

// ProtectListener exempts address from the mappings of a chained portmap, which no plugin of Ringlet sees, until ctx is done.
func ProtectListener(ctx context.Context, address net.Addr, local *allocator.Allocator, logger *slog.Logger) {
	listener, err := netip.ParseAddrPort(fmt.Sprint(address))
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
				logger.Warn("cannot exempt the peer port from port mappings", "listener", listener, "error", err)
			})
		}
	}
	for isNeeded := false; ; {
		// The rule would turn on connection tracking on a host without NAT.
		isNeeded = isNeeded || (hasCNIContainer(local) && hasNAT())
		if isNeeded {
			setExemption(true)
		}
		if !wakeup.AwaitTick(ctx, peerPortCheckInterval) {
			if isNeeded {
				setExemption(false)
			}
			return
		}
	}
}

func hasCNIContainer(local *allocator.Allocator) bool {
	allocations, _ := local.ListAllocations()
	return slices.ContainsFunc(allocations, func(allocation allocator.Allocation) bool {
		return allocation.Kind == container.KindCNI && allocation.Namespace.IsKnown()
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
