// Package netwatch reports the changes of the kernel's routes, forwarding and
// firewall that can undo the daemon's configuration. A socket filter discards the
// rest in the kernel, so that starting a container does not wake the daemon.
package netwatch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"github.com/mdlayher/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

const (
	receiveBufferBytes = 2 << 20
	// maxPrefixCount limits each list of Changes.
	maxPrefixCount = 4096
	// deviceIndexOffset is the offset of ifi_index in struct ifinfomsg.
	deviceIndexOffset = 4
)

// Changes describes what has happened since the previous TakeChanges.
type Changes struct {
	// DeletedRoutes holds the destinations of deleted routes of the watched protocol.
	DeletedRoutes []netip.Prefix
	// Networks holds the destinations of other routes without a gateway that were added or
	// deleted. An interface that comes up again, having lost all its routes, appears here.
	Networks                                 []netip.Prefix
	HasForwardingChanged, HasFirewallChanged bool
	// ContainerRoutes holds the single addresses that have got a route without a gateway, as selected by WatchContainerRoutes and WatchHostRoutes.
	ContainerRoutes []netip.Prefix
	// DownDeviceIndexes holds the interfaces that went down or were deleted, after WatchContainerRoutes.
	// The kernel deletes their IPv4 routes without a message.
	DownDeviceIndexes []int
	// HasNewIPv6Link means that an interface has got its link-local network, and will soon solicit routers.
	HasNewIPv6Link bool
	// HasLostNextHop means that an address to which peers route IPv6 may have been deleted.
	HasLostNextHop bool
	// HasLostProxyARP means that proxy ARP may have been disabled on an interface.
	HasLostProxyARP bool
	// IsIncomplete means that changes of routes or forwarding were lost.
	IsIncomplete bool
}

// Watcher collects Changes. It is safe for concurrent use.
type Watcher struct {
	routeProtocol uint8
	notify        func()
	connections   []*netlink.Conn
	readers       sync.WaitGroup
	mutex         sync.Mutex
	changes       Changes
	// blocks and includesContainers are the arguments of the route filter.
	blocks             []netip.Prefix
	includesContainers bool
}

// Start watches the caller's network namespace, and calls notify, which must not block, after each change.
func Start(routeProtocol uint8, notify func()) (*Watcher, error) {
	watcher := &Watcher{routeProtocol: routeProtocol, notify: notify}
	err := watcher.subscribeToGroups(unix.NETLINK_ROUTE, buildRouteFilter(routeProtocol, false, nil), watcher.recordRouteMessages,
		unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_LINK)
	if err != nil {
		return nil, fmt.Errorf("watch the kernel's routes: %w", err)
	}
	// A kernel without nftables has no rules to watch.
	_ = watcher.subscribeToGroups(unix.NETLINK_NETFILTER, buildFirewallFilter(), func([]netlink.Message) { watcher.changes.HasFirewallChanged = true }, unix.NFNLGRP_NFTABLES)
	return watcher, nil
}

// Close ends the watch.
func (w *Watcher) Close() {
	for _, connection := range w.connections {
		_ = connection.Close()
	}
	w.readers.Wait()
}

// WatchContainerRoutes enables Changes.ContainerRoutes and Changes.DownDeviceIndexes, so that
// each start of a routed container, and each end of a container, wakes the daemon.
func (w *Watcher) WatchContainerRoutes() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.includesContainers = true
	return w.replaceRouteFilter()
}

// WatchHostRoutes enables Changes.ContainerRoutes for the addresses outside blocks, which may be those of peers.
func (w *Watcher) WatchHostRoutes(blocks []netip.Prefix) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.Equal(blocks, w.blocks) {
		return nil
	}
	w.blocks = slices.Clone(blocks)
	return w.replaceRouteFilter()
}

func (w *Watcher) replaceRouteFilter() error {
	program, err := bpf.Assemble(buildRouteFilter(w.routeProtocol, w.includesContainers, w.blocks))
	if err != nil {
		return err
	}
	return w.connections[0].SetBPF(program)
}

// TakeChanges returns the changes and forgets them.
func (w *Watcher) TakeChanges() (changes Changes) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	changes, w.changes = w.changes, Changes{}
	return changes
}

// subscribeToGroups calls record under the mutex, with nil if messages were lost.
func (w *Watcher) subscribeToGroups(family int, filter []bpf.Instruction, record func([]netlink.Message), groups ...int) error {
	var config netlink.Config
	for _, group := range groups {
		config.Groups |= 1 << (group - 1)
	}
	program, err := bpf.Assemble(filter)
	if err != nil {
		return err
	}
	connection, err := netlink.Dial(family, &config)
	if err != nil {
		return err
	}
	if err := errors.Join(connection.SetBPF(program), connection.SetReadBuffer(receiveBufferBytes)); err != nil {
		return errors.Join(err, connection.Close())
	}
	w.connections = append(w.connections, connection)
	w.readers.Go(func() {
		for {
			messages, err := connection.Receive()
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			w.mutex.Lock()
			record(messages)
			w.mutex.Unlock()
			w.notify()
		}
	})
	return nil
}

func (w *Watcher) recordRouteMessages(messages []netlink.Message) {
	w.changes.IsIncomplete = w.changes.IsIncomplete || messages == nil
	for _, message := range messages {
		if message.Header.Type == unix.RTM_NEWNETCONF {
			w.recordSetting(message.Data[netconfHeaderSize:])
			continue
		} else if message.Header.Type == unix.RTM_DELADDR {
			w.changes.HasLostNextHop = true
			continue
		} else if message.Header.Type == unix.RTM_NEWLINK {
			w.appendDownDevice(int(binary.NativeEndian.Uint32(message.Data[deviceIndexOffset:])))
			continue
		}
		attributes := rtnetlink.Attributes(message.Data[unix.SizeofRtMsg:])
		destination := netip.PrefixFrom(attributes.FindAddress(unix.RTA_DST), int(message.Data[lengthOffset]))
		if message.Data[protocolOffset] == w.routeProtocol {
			w.appendPrefix(&w.changes.DeletedRoutes, destination)
		} else if destination.IsSingleIP() {
			if message.Header.Type == unix.RTM_NEWROUTE {
				w.appendPrefix(&w.changes.ContainerRoutes, destination)
			}
		} else if destination.Addr().Is6() && destination.Addr().IsLinkLocalUnicast() {
			w.changes.HasNewIPv6Link = w.changes.HasNewIPv6Link || message.Header.Type == unix.RTM_NEWROUTE
		} else if destination.Addr().IsGlobalUnicast() && attributes.Find(unix.RTA_GATEWAY) == nil && attributes.Find(unix.RTA_MULTIPATH) == nil {
			w.appendPrefix(&w.changes.Networks, destination)
		}
	}
}

func (w *Watcher) recordSetting(attributes rtnetlink.Attributes) {
	// The message about a new interface has every attribute.
	if attributes.Find(proxyARPAttribute) != nil && attributes.Find(forwardingAttribute) == nil {
		w.changes.HasLostProxyARP = true
	} else {
		w.changes.HasForwardingChanged = true
	}
}

func (w *Watcher) appendDownDevice(deviceIndex int) {
	if len(w.changes.DownDeviceIndexes) == maxPrefixCount {
		w.changes.IsIncomplete = true
	} else {
		w.changes.DownDeviceIndexes = append(w.changes.DownDeviceIndexes, deviceIndex)
	}
}

func (w *Watcher) appendPrefix(prefixes *[]netip.Prefix, prefix netip.Prefix) {
	if len(*prefixes) == maxPrefixCount {
		w.changes.IsIncomplete = true
	} else {
		*prefixes = append(*prefixes, prefix)
	}
}
