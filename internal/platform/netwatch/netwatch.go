// Package netwatch reports the changes of the kernel's routes, forwarding and
// firewall that can undo the daemon's configuration. A socket filter discards the
// rest in the kernel, so that starting a container does not wake the daemon.
package netwatch

import (
	"bytes"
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
	// addressOffset is the offset of IFA_ADDRESS, the first attribute, in the payload of a message about an address.
	addressOffset = unix.SizeofIfAddrmsg + unix.SizeofRtAttr
)

// Changes describes what has happened since the previous TakeChanges.
type Changes struct {
	// DeletedRoutes holds the destinations of deleted routes of the watched protocol.
	DeletedRoutes []netip.Prefix
	// Networks holds the destinations of other routes without a gateway that were added or
	// deleted. An interface that comes up again, having lost all its routes, appears here.
	Networks []netip.Prefix
	// HasForwardingChanged includes a change of a reverse path filter, after WatchTunnel.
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
	// HasTunnelChanged means that an interface of WatchTunnel has changed, that one of its rules or addresses was deleted,
	// or that the address of WatchLocalAddress may have become usable.
	HasTunnelChanged bool
	// HasDefaultRouteChanged means that a default route was added or deleted, after WatchTunnel.
	HasDefaultRouteChanged bool
	// DeletedNextHopIDs holds the deleted nexthop objects of the watched protocol. The kernel deletes their IPv4 routes without a message.
	DeletedNextHopIDs []uint32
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
	// blocks, includesContainers, tunnel and localAddress are the arguments of the route filter.
	blocks             []netip.Prefix
	includesContainers bool
	tunnel             Tunnel
	localAddress       netip.Addr
}

// Start watches the caller's network namespace, and calls notify, which must not block, after each change.
func Start(routeProtocol uint8, notify func()) (*Watcher, error) {
	watcher := &Watcher{routeProtocol: routeProtocol, notify: notify}
	err := watcher.subscribeToGroups(unix.NETLINK_ROUTE, watcher.buildFilter(), watcher.recordRouteMessages,
		unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV4_NETCONF, unix.RTNLGRP_IPV6_NETCONF, unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_LINK,
		unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE, unix.RTNLGRP_NEXTHOP)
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

// Tunnel identifies the interfaces of a tunnel by the start of their names, of at least four bytes, and its rules by their table.
type Tunnel struct {
	NamePrefix string
	Table      uint8
	// AddressWords holds the first 32 bits of the tunnel's addresses.
	AddressWords [2][4]byte
}

// WatchTunnel enables Changes.HasTunnelChanged and Changes.DeletedNextHopIDs.
func (w *Watcher) WatchTunnel(tunnel Tunnel) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tunnel = tunnel
	return w.replaceRouteFilter()
}

// WatchLocalAddress sets Changes.HasTunnelChanged when address gets its local route, which for IPv6 follows duplicate address
// detection. It also sets it at once for a new address, which may have got the route since the caller's lookup. The zero address ends the watch.
func (w *Watcher) WatchLocalAddress(address netip.Addr) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if address = address.WithZone(""); address == w.localAddress {
		return nil
	}
	if w.localAddress = address; address.IsValid() {
		w.changes.HasTunnelChanged = true
		w.notify()
	}
	return w.replaceRouteFilter()
}

func (w *Watcher) buildFilter() []bpf.Instruction {
	return slices.Concat(buildLocalRouteFilter(w.localAddress), buildTunnelFilter(w.routeProtocol, w.tunnel), buildRouteFilter(w.routeProtocol, w.includesContainers, w.blocks))
}

func (w *Watcher) replaceRouteFilter() error {
	program, err := bpf.Assemble(w.buildFilter())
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
		switch message.Header.Type {
		case unix.RTM_NEWNETCONF:
			w.recordSetting(message.Data[netconfHeaderSize:])
		case unix.RTM_DELADDR:
			if slices.Contains(w.tunnel.AddressWords[:], [4]byte(message.Data[addressOffset:])) {
				w.changes.HasTunnelChanged = true
			} else {
				w.changes.HasLostNextHop = true
			}
		case unix.RTM_DELRULE:
			w.changes.HasTunnelChanged = true
		case unix.RTM_DELNEXTHOP:
			appendLimited(w, &w.changes.DeletedNextHopIDs, rtnetlink.Attributes(message.Data[nextHopHeaderSize:]).FindUint32(unix.NHA_ID))
		case unix.RTM_NEWLINK, unix.RTM_DELLINK:
			w.recordLink(message)
		default:
			w.recordRoute(message)
		}
	}
}

func (w *Watcher) recordLink(message netlink.Message) {
	name := rtnetlink.Attributes(message.Data[unix.SizeofIfInfomsg:]).Find(unix.IFLA_IFNAME)
	if w.tunnel.NamePrefix != "" && bytes.HasPrefix(name, []byte(w.tunnel.NamePrefix)) {
		w.changes.HasTunnelChanged = true
	} else {
		appendLimited(w, &w.changes.DownDeviceIndexes, int(binary.NativeEndian.Uint32(message.Data[deviceIndexOffset:])))
	}
}

func (w *Watcher) recordRoute(message netlink.Message) {
	attributes := rtnetlink.Attributes(message.Data[unix.SizeofRtMsg:])
	destination := netip.PrefixFrom(attributes.FindAddress(unix.RTA_DST), int(message.Data[lengthOffset]))
	switch isAdded := message.Header.Type == unix.RTM_NEWROUTE; {
	case message.Data[lengthOffset] == 0:
		w.changes.HasDefaultRouteChanged = true
	case message.Data[typeOffset] == unix.RTN_LOCAL:
		w.changes.HasTunnelChanged = true
	case message.Data[protocolOffset] == w.routeProtocol:
		appendLimited(w, &w.changes.DeletedRoutes, destination)
	case destination.IsSingleIP():
		if isAdded {
			appendLimited(w, &w.changes.ContainerRoutes, destination)
		}
	case destination.Addr().Is6() && destination.Addr().IsLinkLocalUnicast():
		w.changes.HasNewIPv6Link = w.changes.HasNewIPv6Link || isAdded
	case destination.Addr().IsGlobalUnicast() && attributes.Find(unix.RTA_GATEWAY) == nil && attributes.Find(unix.RTA_MULTIPATH) == nil:
		appendLimited(w, &w.changes.Networks, destination)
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

func appendLimited[Element any](w *Watcher, list *[]Element, element Element) {
	if len(*list) == maxPrefixCount {
		w.changes.IsIncomplete = true
	} else {
		*list = append(*list, element)
	}
}
