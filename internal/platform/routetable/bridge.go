package routetable

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/sysctl"
)

// An announcement reaches every container of a bridge. So only small CIDRs, such as a static
// address, are announced whole, up to maxAnnouncementCount addresses at a time. Any other
// address is announced only after recent use, which a release or a neighbor entry of the bridge shows.
const (
	minAnnouncedPrefixLength = 30
	maxAnnouncementCount     = 16
)

// findBridge returns nil unless the interface deviceIndex is a bridge.
func (t *Table) findBridge(deviceIndex int) *netlink.LinkAttrs {
	if link, err := t.handle.LinkByIndex(deviceIndex); err == nil && link.Type() == "bridge" {
		return link.Attrs()
	}
	return nil
}

// EnableProxyARP makes the interface deviceIndex, if it is a bridge, answer at
// once for addresses that are routed through another interface.
func (t *Table) EnableProxyARP(deviceIndex int) error {
	bridge := t.findBridge(deviceIndex)
	if bridge == nil {
		return nil
	}
	return errors.Join(sysctl.WriteValue("ipv4/conf/"+bridge.Name+"/proxy_arp", "1"), sysctl.WriteValue("ipv4/neigh/"+bridge.Name+"/proxy_delay", "0"))
}

// announceMovedAddresses tells a bridge's containers that the addresses which previous routed
// to it, and current does not, are now behind the host. Their ARP caches
// would otherwise keep the removed container's MAC address for half a minute.
func (t *Table) announceMovedAddresses(previous, current []Route) {
	isBridged := func(route Route) bool {
		return route.DeviceIndex != 0 && !route.Gateway.IsValid() && route.Prefix.Addr().Is4()
	}
	var builder netipx.IPSetBuilder
	deviceIndexes := map[int]bool{}
	for _, route := range previous {
		if isBridged(route) {
			builder.AddPrefix(route.Prefix)
			deviceIndexes[route.DeviceIndex] = true
		}
	}
	for _, route := range current {
		if isBridged(route) {
			builder.RemovePrefix(route.Prefix)
		}
	}
	moved, _ := builder.IPSet() // The prefixes are valid.
	if len(moved.Ranges()) == 0 {
		return
	}
	for deviceIndex := range deviceIndexes {
		if bridge := t.findBridge(deviceIndex); bridge != nil {
			for _, address := range t.selectAnnouncedAddresses(deviceIndex, moved) {
				_ = sendGratuitousARP(bridge, address) // Without it the caches expire.
			}
		}
	}
}

// AnnounceRoutedContainers tells a bridge's containers that each of the single addresses in
// prefixes is behind the host, if it is in the bridge's network but routed through another interface.
func (t *Table) AnnounceRoutedContainers(prefixes []netip.Prefix) {
	for _, prefix := range prefixes {
		if index := t.FindConnectedDevice(prefix); index != 0 && t.FindPath(prefix.Addr()).DeviceIndex != index {
			if bridge := t.findBridge(index); bridge != nil {
				_ = sendGratuitousARP(bridge, prefix.Addr()) // Without it the caches expire.
			}
		}
	}
}

func (t *Table) selectAnnouncedAddresses(bridgeIndex int, moved *netipx.IPSet) (addresses []netip.Addr) {
	for _, prefix := range moved.Prefixes() {
		if prefix.Bits() < minAnnouncedPrefixLength || t.FindConnectedDevice(prefix) != bridgeIndex {
			continue
		}
		for address := prefix.Addr(); prefix.Contains(address) && len(addresses) < maxAnnouncementCount; address = address.Next() {
			addresses = append(addresses, address)
		}
	}
	neighbors, _ := t.handle.NeighList(bridgeIndex, netlink.FAMILY_V4) // A partial list is still useful.
	for _, neighbor := range neighbors {
		address, _ := netipx.FromStdIP(neighbor.IP)
		addresses = append(addresses, address)
	}
	if t.ListRecentAddresses != nil {
		addresses = append(addresses, t.ListRecentAddresses()...)
	}
	addresses = slices.DeleteFunc(addresses, func(address netip.Addr) bool { return !moved.Contains(address) })
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses)
}

func sendGratuitousARP(device *netlink.LinkAttrs, address netip.Addr) error {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	// RFC 5227: a request on Ethernet for IPv4, whose sender and target are both address.
	packet := slices.Concat([]byte{0, unix.ARPHRD_ETHER, 8, 0, 6, 4, 0, 1}, device.HardwareAddr, address.AsSlice(), make([]byte, 6), address.AsSlice())
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP))
	return unix.Sendto(descriptor, packet, unix.MSG_DONTWAIT, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: device.Index, Halen: 6, Addr: [8]byte{255, 255, 255, 255, 255, 255}})
}
