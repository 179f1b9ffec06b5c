package veth

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/core/attachment"
	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/rtnetlink"
)

// FollowMACChange repairs the pair whose container's end linkMessage, an RTM_NEWLINK of any namespace, may describe.
// A new MAC address, as from the plugin tuning, deletes the container's neighbor entries and outdates the host's.
// Setting the current address again deletes the former too.
// The message only selects a pair, whose state is then read from the kernel.
func FollowMACChange(host rtnetlink.Socket, linkMessage []byte) error {
	announced := parseLink(linkMessage)
	if isHostEnd := decodeAlias(announced.alias).Inode != 0; !announced.isVeth || !announced.isUp || isHostEnd {
		return nil
	}
	if len(listPermanentNeighbors(host, announced.peerIndex)) == 0 {
		return nil
	}
	hostEnd, err := getLink(host, announced.peerIndex, "")
	if err != nil {
		return nil // The pair is gone.
	}
	return repairNeighbors(host, hostEnd)
}

// RepairAllPairs is FollowMACChange for every pair. It also makes those of earlier releases ignore router advertisements.
func RepairAllPairs(host rtnetlink.Socket) error {
	var links []link
	err := host.Send(rtnetlink.Request{Kind: unix.RTM_GETLINK, Flags: unix.NLM_F_DUMP, Payload: newLinkQuery(0), Visit: func(reply []byte) {
		links = append(links, parseLink(reply))
	}})
	for _, hostEnd := range links {
		if decodeAlias(hostEnd.alias).Inode != 0 {
			err = errors.Join(err, hostEnd.ignoreRouterAdvertisements(), repairNeighbors(host, hostEnd))
		}
	}
	return err
}

// repairNeighbors ignores an interface that is no pair's hostEnd, and a pair whose namespace is not visible.
func repairNeighbors(host rtnetlink.Socket, hostEnd link) error {
	recorded := decodeAlias(hostEnd.alias)
	if recorded.Inode == 0 {
		return nil
	}
	namespace, err := netns.OpenHandle(recorded.Path, make([]byte, rtnetlink.DatagramBytes))
	if errors.Is(err, netns.ErrNotVisible) {
		return nil
	} else if err != nil {
		return err
	}
	defer namespace.Close()
	if !attachment.Namespace(recorded).IsNamedBy(attachment.Namespace(namespace.Reference)) {
		return nil
	}
	// This query waits for the end of a change that is in progress.
	containerEnd, err := getLink(namespace.Socket, hostEnd.peerIndex, "")
	neighbors := listPermanentNeighbors(host, hostEnd.index)
	if err != nil || containerEnd.peerIndex != hostEnd.index {
		return nil
	}
	if containerEnd.isBridgePort {
		return enableNeighborDiscovery(host, hostEnd, neighbors)
	}
	gateways := listPermanentNeighbors(namespace.Socket, containerEnd.index)
	for _, entry := range neighbors {
		hasGateway := slices.ContainsFunc(gateways, func(gateway neighbor) bool { return gateway.address == GetGateway(entry.address) })
		if hasGateway && entry.mac == containerEnd.mac {
			continue
		}
		// The host's entry goes last, so that the next call completes an interrupted repair.
		if err = namespace.Socket.Send(newNeighborRequest(containerEnd.index, GetGateway(entry.address), hostEnd.mac)); err == nil {
			err = host.Send(newNeighborRequest(hostEnd.index, entry.address, containerEnd.mac))
		}
		if err != nil && !errors.Is(err, unix.ENODEV) {
			return fmt.Errorf("follow the MAC address %s of %s in %q: %w", containerEnd.mac, entry.address, recorded.Path, err)
		}
	}
	return nil
}

// enableNeighborDiscovery serves a virtual machine behind a bridge in the container's namespace, as with KubeVirt's bridge binding.
// The guest has no neighbor entry for the gateway, and a MAC address that the host does not know.
// So the host's end gets the gateway's address, and loses its permanent neighbors.
func enableNeighborDiscovery(host rtnetlink.Socket, hostEnd link, neighbors []neighbor) error {
	const scopeOffset = 3
	for _, entry := range neighbors {
		addition := newAddressRequest(hostEnd.index, GetGateway(entry.address))
		// With this scope, an IPv4 address is not the source of the host's own connections.
		addition.Flags, addition.Payload[scopeOffset] = unix.NLM_F_CREATE|unix.NLM_F_REPLACE, unix.RT_SCOPE_HOST
		deletion := newNeighborRequest(hostEnd.index, entry.address, entry.mac)
		deletion = newRequest("delete the neighbor", unix.RTM_DELNEIGH, 0, deletion.Payload)
		// The neighbor goes last, so that the next call completes an interrupted change.
		err := host.Send(addition)
		if err == nil {
			err = host.Send(deletion)
		}
		if err != nil && !errors.Is(err, unix.ENODEV) {
			return fmt.Errorf("enable neighbor discovery for the bridged guest with %s: %w", entry.address, err)
		}
	}
	return nil
}

type neighbor struct {
	address netip.Addr
	mac     MAC
}

func listPermanentNeighbors(socket rtnetlink.Socket, index uint32) (neighbors []neighbor) {
	const stateOffset = 8
	query := make(rtnetlink.Attributes, unix.SizeofNdMsg).AddUint32(unix.NDA_IFINDEX, index)
	_ = socket.Send(rtnetlink.Request{Kind: unix.RTM_GETNEIGH, Flags: unix.NLM_F_DUMP, Payload: query, Visit: func(reply []byte) {
		if rtnetlink.Attributes(reply).GetUint32(1) == index && binary.NativeEndian.Uint16(reply[stateOffset:]) == unix.NUD_PERMANENT {
			attributes := rtnetlink.Attributes(reply[unix.SizeofNdMsg:])
			entry := neighbor{address: attributes.FindAddress(unix.NDA_DST)}
			copy(entry.mac[:], attributes.Find(unix.NDA_LLADDR))
			neighbors = append(neighbors, entry)
		}
	}})
	return neighbors
}
