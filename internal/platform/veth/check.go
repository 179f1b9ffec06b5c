package veth

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/rtnetlink"
)

// dumpContainer calls visit with each object that a request of kind lists in Namespace.
func (p *Pair) dumpContainer(kind uint16, headerBytes int, visit func(header, attributes rtnetlink.Attributes)) error {
	return p.dumpFamily(unix.AF_UNSPEC, kind, headerBytes, visit)
}

func (p *Pair) dumpFamily(family uint8, kind uint16, headerBytes int, visit func(header, attributes rtnetlink.Attributes)) error {
	query := make([]byte, headerBytes)
	query[0] = family
	return p.Namespace.Socket.Send(rtnetlink.Request{Kind: kind, Flags: unix.NLM_F_DUMP, Payload: query, Visit: func(reply []byte) {
		visit(reply[:headerBytes], reply[headerBytes:])
	}})
}

// ListAddresses returns the global addresses of the container's interface, which may be absent or of any type.
func (p *Pair) ListAddresses() (addresses []netip.Addr, _ error) {
	if p.Namespace == nil {
		return nil, netns.ErrNotVisible
	}
	containerEnd, err := getLink(p.Namespace.Socket, 0, p.ContainerName)
	if errors.Is(err, unix.ENODEV) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	err = p.dumpContainer(unix.RTM_GETADDR, unix.SizeofIfAddrmsg, func(header, attributes rtnetlink.Attributes) {
		if scope := header[3]; header.GetUint32(1) == containerEnd.index && scope == unix.RT_SCOPE_UNIVERSE {
			addresses = append(addresses, attributes.FindAddress(unix.IFA_ADDRESS))
		}
	})
	return addresses, err
}

// ListNeighbors returns the addresses that Configure gave to the pair, from the entries of the host's
// end, which the container cannot change. It returns nothing if the pair does not exist.
func (p *Pair) ListNeighbors() (addresses []netip.Addr) {
	hostEnd, err := getLink(p.host, 0, p.HostName)
	if err != nil {
		return nil
	}
	for _, entry := range listPermanentNeighbors(p.host, hostEnd.index) {
		addresses = append(addresses, entry.address)
	}
	return addresses
}

// Check fails unless the container's interface is up with addresses, the host routes them to
// it, and the container has routes to destinations. It also accepts a pair that ptp created.
func (p *Pair) Check(addresses []netip.Addr, destinations []netip.Prefix) error {
	containerEnd, err := getLink(p.Namespace.Socket, 0, p.ContainerName)
	if err != nil {
		return err
	}
	if !containerEnd.isVeth || !containerEnd.isUp {
		return errors.New("it is down, or not a veth interface")
	}
	configured, err := p.ListAddresses()
	if err != nil {
		return err
	}
	hostEnd, _ := getLink(p.host, 0, p.HostName)
	// See SetMAC.
	needsNeighborEntry := containerEnd.usesARP || containerEnd.mac != hostEnd.mac
	for _, address := range addresses {
		if !slices.Contains(configured, address) {
			return fmt.Errorf("it lacks the address %s", address)
		}
		if lookUpRoute(p.host, address).FindUint32(unix.RTA_OIF) != containerEnd.peerIndex {
			return fmt.Errorf("the host does not route %s to it", address)
		}
		if hostEnd.index == containerEnd.peerIndex && needsNeighborEntry {
			if err := p.checkGateway(containerEnd.index, GetGateway(address), hostEnd.mac); err != nil {
				return err
			}
		}
	}
	return p.checkRoutes(containerEnd.index, destinations)
}

func (p *Pair) checkGateway(index uint32, gateway netip.Addr, hostMAC MAC) error {
	isFound := false
	err := p.dumpContainer(unix.RTM_GETNEIGH, unix.SizeofNdMsg, func(header, attributes rtnetlink.Attributes) {
		isFound = isFound || (header.GetUint32(1) == index && attributes.FindAddress(unix.NDA_DST) == gateway && slices.Equal([]byte(attributes.Find(unix.NDA_LLADDR)), hostMAC[:]))
	})
	if err == nil && !isFound {
		return fmt.Errorf("it lacks the neighbor entry of the gateway %s, which a change of its MAC address deletes", gateway)
	}
	return err
}

// checkRoutes requires routes through the interface index. It accepts any table but that of the
// source rule, because a later plugin of the chain may move them. The plugin sbr leaves none
// in the main table, and replaces those with a gateway by one default route.
func (p *Pair) checkRoutes(index uint32, destinations []netip.Prefix) error {
	missing, usesMainTable, hasDefaultRoute := slices.Clone(destinations), false, map[uint8]bool{}
	err := p.dumpContainer(unix.RTM_GETROUTE, unix.SizeofRtMsg, func(header, attributes rtnetlink.Attributes) {
		usesInterface := attributes.FindUint32(unix.RTA_OIF) == index || attributes.Find(unix.RTA_MULTIPATH) != nil
		if !usesInterface || attributes.FindUint32(unix.RTA_TABLE) == sourceTableBase+index {
			return
		}
		family, length := header[0], int(header[1])
		usesMainTable = usesMainTable || attributes.FindUint32(unix.RTA_TABLE) == unix.RT_TABLE_MAIN
		hasDefaultRoute[family] = hasDefaultRoute[family] || length == 0
		missing = slices.DeleteFunc(missing, func(destination netip.Prefix) bool {
			return getFamily(destination.Addr()) == family && destination.Bits() == length && (length == 0 || destination.Contains(attributes.FindAddress(unix.RTA_DST)))
		})
	})
	missing = slices.DeleteFunc(missing, func(destination netip.Prefix) bool {
		return !usesMainTable && hasDefaultRoute[getFamily(destination.Addr())]
	})
	if err == nil && len(missing) > 0 {
		return fmt.Errorf("it lacks the routes to %s", missing)
	}
	return err
}
