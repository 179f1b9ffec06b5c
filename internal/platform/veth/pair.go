// Package veth connects a container's network namespace to the host with a veth pair.
//
// The container's end has a /32 and a /128, and routes through a link-local gateway that
// is the same on every host. Each end has a permanent neighbor entry for the other, so
// the link needs neither ARP nor duplicate address detection.
package veth

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/rtnetlink"
)

// fallbackMTU applies on a host without a default route.
const fallbackMTU = 1500

// Pair is the veth pair of one attachment, which need not exist.
type Pair struct {
	HostName, ContainerName string
	HostMAC, ContainerMAC   MAC
	containerFlags          uint32
	// Namespace is nil if the container's namespace is not visible.
	Namespace *netns.Handle
	host      rtnetlink.Socket
	// hostEnd is the host's end as the kernel created it. It is zero unless Create has succeeded.
	hostEnd link
	// wasPreferred is the result of RecordPreferredRoutes, by destination.
	wasPreferred map[netip.Prefix]bool
}

func hashID(id string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	return hash.Sum64()
}

// FormatHostName returns the HostName of the pair of id.
func FormatHostName(id string) string {
	sum := hashID(id)
	// The top bit makes 13 digits. Network managers and monitors ignore names that start with "veth".
	return "veth" + strconv.FormatUint(sum^sum>>55|1<<63, 32)[2:]
}

// Open prepares the pair whose host end is named after id, and whose other end is
// containerName in the namespace at namespacePath. It changes nothing.
func Open(id, namespacePath, containerName string) (_ *Pair, err error) {
	pair := &Pair{HostName: FormatHostName(id), ContainerName: containerName}
	// Both are locally administered. udev replaces only addresses that the kernel chose.
	pair.HostMAC = MAC(binary.BigEndian.AppendUint64(nil, 0x02<<56|hashID(id)<<24>>8))
	pair.ContainerMAC = pair.HostMAC
	pair.ContainerMAC[0] = 0x06
	buffer := make([]byte, rtnetlink.DatagramBytes)
	if pair.host, err = rtnetlink.Open(buffer); err != nil {
		return nil, fmt.Errorf("open a netlink socket: %w", err)
	}
	if pair.Namespace, err = netns.OpenHandle(namespacePath, buffer); err != nil && !errors.Is(err, netns.ErrNotVisible) {
		pair.Close()
		return nil, err
	}
	return pair, nil
}

// Close leaves the interfaces as they are.
func (p *Pair) Close() {
	p.host.Close()
	if p.Namespace != nil {
		p.Namespace.Close()
	}
}

// IsHostNamespace reports whether Namespace is the caller's own.
func (p *Pair) IsHostNamespace() bool {
	if p.Namespace.Cookie != 0 {
		return p.Namespace.Cookie == p.host.GetCookie()
	}
	own, _ := netns.Resolve("/proc/self/ns/net")
	return own.Inode == p.Namespace.Inode
}

// SetMAC makes Create give mac to the container's end. A later plugin, such as tuning, may set
// it again, which deletes the gateway's neighbor entry. So the host's end gets mac too, and the
// container's end gets IFF_NOARP, with which it addresses frames to its own MAC address.
func (p *Pair) SetMAC(mac MAC) {
	p.HostMAC, p.ContainerMAC, p.containerFlags = mac, mac, unix.IFF_NOARP
}

// IsCreated reports whether this Pair has created the interfaces, and not deleted them since.
func (p *Pair) IsCreated() bool { return p.hostEnd.index != 0 }

// Create adds both interfaces, up and without an address. An mtu of 0 selects
// that of the daemon's tunnel, or else of the host's default route. The error is EEXIST if either name is taken.
func (p *Pair) Create(mtu uint32) error {
	if mtu == 0 {
		mtu = p.findUplinkMTU()
	}
	// This fails on a kernel without queueing disciplines.
	if canAvoidRouteWalk(mtu) && p.createEnds(mtu, true) == nil {
		return nil
	}
	if err := p.createEnds(mtu, false); err != nil {
		return fmt.Errorf("create the interface %s in %q and its peer %s: %w", p.ContainerName, p.Namespace.Path, p.HostName, err)
	}
	return nil
}

func (p *Pair) createEnds(mtu uint32, avoidsRouteWalk bool) error {
	host := describeEnd(p.HostName, p.HostMAC, 0, mtu, 1)
	if avoidsRouteWalk {
		host = describeEnd(p.HostName, p.HostMAC, 0, mtuWithoutIPv6, 2)
	}
	peer := describeEnd(p.ContainerName, p.ContainerMAC, p.containerFlags, mtu, 1).
		AddUint32(unix.IFLA_NET_NS_FD, uint32(p.Namespace.Descriptor))
	information := newNested().AddString(unix.IFLA_INFO_KIND, "veth").Add(unix.IFLA_INFO_DATA, newNested().Add(vethInfoPeer, peer))
	err := p.host.Send(rtnetlink.Request{Kind: unix.RTM_NEWLINK, Flags: createFlags, Payload: host.Add(unix.IFLA_LINKINFO, information)})
	if err != nil {
		return err
	}
	if avoidsRouteWalk {
		err = p.activateEndsWithoutRouteWalk(mtu)
	} else {
		err = p.activateEnds()
	}
	if err != nil {
		_, _ = p.Delete() // The first error is the cause.
	}
	return err
}

func describeEnd(name string, mac MAC, flags, mtu, transmitQueueCount uint32) rtnetlink.Attributes {
	// By default the kernel creates queues for every CPU, and then removes all but one.
	return newLinkHeader(0, flags).AddString(unix.IFLA_IFNAME, name).Add(unix.IFLA_ADDRESS, mac[:]).AddUint32(unix.IFLA_MTU, mtu).
		AddUint32(unix.IFLA_NUM_TX_QUEUES, transmitQueueCount).AddUint32(unix.IFLA_NUM_RX_QUEUES, 1)
}

// newAliasRequest must precede newLinkUpRequest. An alias on an interface
// that is up raises NETDEV_CHANGE, for which the kernel walks all IPv6 routes.
func (p *Pair) newAliasRequest() rtnetlink.Request {
	payload := newLinkHeader(p.hostEnd.index, 0).Add(unix.IFLA_IFALIAS, encodeAlias(p.Namespace.Reference))
	return newRequest("set the alias", unix.RTM_SETLINK, 0, payload)
}

func (p *Pair) activateEnds() (err error) {
	if p.hostEnd, err = getLink(p.host, 0, p.HostName); err != nil {
		return err
	}
	// The families are not known yet. IPv6 forwarding predicts them, and Configure corrects a wrong prediction.
	if err := p.prepareHostIPv6(p.hostEnd.forwardsIPv6); err != nil {
		return err
	}
	// The host's end goes first, because getLink has made the kernel process its initial loss
	// of carrier. Processing that for an interface that is up blocks all other ADDs for an RCU grace period.
	if err := p.host.Send(p.newAliasRequest(), newLinkUpRequest(p.hostEnd.index)); err != nil {
		return err
	}
	if index := p.hostEnd.peerIndex; p.hostEnd.supportsIPv6 {
		return p.Namespace.Socket.Send(newNoLinkLocalRequest(index), newLinkUpRequest(index))
	}
	return p.Namespace.Socket.Send(newLinkUpRequest(p.hostEnd.peerIndex))
}

func (p *Pair) findUplinkMTU() uint32 {
	if tunnel, err := getLink(p.host, 0, rtnetlink.TunnelName); err == nil {
		return tunnel.mtu
	}
	// These addresses are reserved for documentation, so they match only a default route.
	for _, destination := range []netip.Addr{netip.AddrFrom4([4]byte{203, 0, 113, 254}), netip.AddrFrom16([16]byte{0x3f, 0xff, 15: 1})} {
		if route := lookUpRoute(p.host, destination); route != nil {
			if uplink, err := getLink(p.host, route.FindUint32(unix.RTA_OIF), ""); err == nil {
				return min(cmp.Or(route.Find(unix.RTA_METRICS).FindUint32(unix.RTAX_MTU), uplink.mtu), MaxMTU)
			}
		}
	}
	return fallbackMTU
}

// The range of a veth interface's MTU.
const (
	MinMTU = 68
	MaxMTU = 65535
)

// FindContainerMAC returns the MAC address of the container's interface, if it exists, whichever plugin made it.
func (p *Pair) FindContainerMAC() (_ MAC, exists bool) {
	if p.Namespace == nil {
		return MAC{}, false
	}
	containerEnd, err := getLink(p.Namespace.Socket, 0, p.ContainerName)
	return containerEnd.mac, err == nil
}

// DeleteContainerEnd removes the container's interface in a visible Namespace, whichever plugin made it.
func (p *Pair) DeleteContainerEnd() error {
	_, err := deleteLink(p.Namespace.Socket, p.ContainerName)
	return err
}

// DeleteForeignInterface removes the container's interface in a visible Namespace, if it is an end of a veth pair of another plugin.
func (p *Pair) DeleteForeignInterface() error {
	containerEnd, _ := getLink(p.Namespace.Socket, 0, p.ContainerName)
	if hostEnd, _ := getLink(p.host, containerEnd.peerIndex, ""); containerEnd.isVeth && decodeAlias(hostEnd.alias).Inode == 0 {
		return p.DeleteContainerEnd()
	}
	return nil
}
