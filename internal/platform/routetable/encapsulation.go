package routetable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Constants of linux/rtnetlink.h, linux/lwtunnel.h and linux/if_tunnel.h that package unix lacks.
const (
	routeNextHopID = 30
	// The attributes of LWTUNNEL_ENCAP_IP and LWTUNNEL_ENCAP_IP6 have the same numbers.
	tunnelID, tunnelDestination, tunnelSource, tunnelFlags = 1, 2, 3, 6
	tunnelChecksumFlag, tunnelKeyFlag                      = 1, 4
	nextHopHeaderBytes                                     = 8
)

// firstNextHopID is above the IDs that the kernel and FRR assign.
const firstNextHopID = Protocol << 24

// The gateways only select a neighbor entry, which an interface without ARP fills with its own MAC address.
var ipv4TunnelGateway, ipv6TunnelGateway = netip.MustParseAddr("169.254.82.2"), netip.MustParseAddr("fe80::82")

// encapsulation is the content of a nexthop object, which all routes of one family to one peer share. If each route
// had its own copy, the kernel would compare every new route with those of all peers. See journal/vxlan.md.
type encapsulation struct {
	// source is invalid if the kernel selects it.
	source, destination netip.Addr
	deviceIndex         int
	carriesIPv6         bool
}

// nextHopObjects mirrors the nexthop objects of Protocol. An object never changes, because the kernel
// would then walk all routes. Routes move to a new object instead.
type nextHopObjects struct {
	idByContent map[encapsulation]uint32
	// destinationByID has the zero address for the objects of other programs.
	destinationByID map[uint32]netip.Addr
	lastID          uint32
	// pending holds the requests that create the objects that the next routes need.
	pending []rtnetlink.Request
}

func newNextHopObjects() nextHopObjects {
	return nextHopObjects{
		idByContent:     map[encapsulation]uint32{},
		destinationByID: map[uint32]netip.Addr{},
		lastID:          firstNextHopID,
	}
}

// Encapsulate returns route, whose DeviceIndex is the tunnel, as one that sends VXLAN packets from source to its
// Gateway.
func (t *Table) Encapsulate(route Route, source netip.Addr) Route {
	if source.Is4() != route.Gateway.Is4() {
		source = netip.Addr{}
	}
	objects, content := &t.nextHops, encapsulation{source, route.Gateway, route.DeviceIndex, route.Prefix.Addr().Is6()}
	if route.NextHopID = objects.idByContent[content]; route.NextHopID != 0 {
		return route
	}
	for isTaken := true; isTaken; {
		objects.lastID++
		_, isTaken = objects.destinationByID[objects.lastID]
	}
	route.NextHopID = objects.lastID
	objects.idByContent[content], objects.destinationByID[route.NextHopID] = route.NextHopID, content.destination
	objects.pending = append(objects.pending, rtnetlink.Request{
		Kind:    unix.RTM_NEWNEXTHOP,
		Flags:   unix.NLM_F_CREATE | unix.NLM_F_EXCL,
		Payload: content.encodePayload(route.NextHopID),
		HandleError: func(err error) error {
			delete(objects.idByContent, content)
			return fmt.Errorf("add the nexthop object for %s, which needs Linux 5.3: %w", content.destination, err)
		},
	})
	return route
}

func (e encapsulation) encodePayload(id uint32) []byte {
	family, gateway, encapsulationType := byte(unix.AF_INET), ipv4TunnelGateway, uint16(unix.LWTUNNEL_ENCAP_IP)
	var flags uint32 = unix.RTNH_F_ONLINK
	if e.carriesIPv6 {
		family, gateway, flags = unix.AF_INET6, ipv6TunnelGateway, 0
	}
	if e.destination.Is6() {
		encapsulationType = unix.LWTUNNEL_ENCAP_IP6
	}
	// IPv6 requires the UDP checksum, and a receiver coalesces packets only if they have one.
	tunnel := rtnetlink.Attributes{}.Add(tunnelID, binary.BigEndian.AppendUint64(nil, NetworkIdentifier)).
		Add(tunnelDestination, e.destination.AsSlice()).
		Add(tunnelFlags, binary.BigEndian.AppendUint16(nil, tunnelChecksumFlag|tunnelKeyFlag))
	if e.source.IsValid() {
		tunnel = tunnel.Add(tunnelSource, e.source.AsSlice())
	}
	return rtnetlink.Attributes(binary.NativeEndian.AppendUint32([]byte{family, 0, Protocol, 0}, flags)).
		AddUint32(unix.NHA_ID, id).
		AddUint32(unix.NHA_OIF, uint32(e.deviceIndex)).Add(unix.NHA_GATEWAY, gateway.AsSlice()).
		Add(unix.NHA_ENCAP_TYPE, binary.NativeEndian.AppendUint16(nil, encapsulationType)).
		Add(unix.NLA_F_NESTED|unix.NHA_ENCAP, tunnel)
}

// loadNextHops returns the content of the kernel's objects of Protocol, by ID.
func (t *Table) loadNextHops() (map[uint32]encapsulation, error) {
	t.nextHops = newNextHopObjects()
	contentByID := map[uint32]encapsulation{}
	visit := func(payload []byte) {
		attributes := rtnetlink.Attributes(payload[nextHopHeaderBytes:])
		id, tunnel := attributes.FindUint32(unix.NHA_ID), attributes.Find(unix.NHA_ENCAP)
		if protocol := payload[2]; protocol != Protocol {
			t.nextHops.destinationByID[id] = netip.Addr{}
			return
		}
		content := encapsulation{
			source: tunnel.FindAddress(tunnelSource), destination: tunnel.FindAddress(tunnelDestination),
			deviceIndex: int(attributes.FindUint32(unix.NHA_OIF)), carriesIPv6: payload[0] == unix.AF_INET6,
		}
		if content.source.IsUnspecified() {
			content.source = netip.Addr{}
		}
		contentByID[id], t.nextHops.idByContent[content], t.nextHops.destinationByID[id] = content, id, content.destination
	}
	err := t.socket.Send(
		rtnetlink.Request{
			Kind:    unix.RTM_GETNEXTHOP,
			Flags:   unix.NLM_F_DUMP,
			Payload: make([]byte, nextHopHeaderBytes),
			Visit:   visit,
		},
	)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil, nil // The kernel precedes Linux 5.3, which only the tunnel needs.
	}
	return contentByID, err
}

// HasNextHop reports whether the nexthop object id should exist.
func (t *Table) HasNextHop(id uint32) bool { return t.nextHops.destinationByID[id].IsValid() }

// RemoveUnusedNextHops deletes the nexthop objects of Protocol that no installed route uses. It reads every route.
func (t *Table) RemoveUnusedNextHops() error {
	isUsed := map[uint32]bool{}
	for _, set := range []*routeSet{t.installed, t.hostRoutes} {
		set.tree.Scan(func(route Route) bool {
			isUsed[route.NextHopID] = true
			return true
		})
	}
	for content, id := range t.nextHops.idByContent {
		if !isUsed[id] {
			delete(t.nextHops.idByContent, content)
		}
	}
	var requests []rtnetlink.Request
	for id, destination := range t.nextHops.destinationByID {
		if destination.IsValid() && !isUsed[id] {
			delete(t.nextHops.destinationByID, id)
			payload := make(rtnetlink.Attributes, nextHopHeaderBytes).AddUint32(unix.NHA_ID, id)
			requests = append(
				requests,
				rtnetlink.Request{Kind: unix.RTM_DELNEXTHOP, Payload: payload, HandleError: ignoreMissingNextHop},
			)
		}
	}
	return t.sendInBatches(requests)
}

func ignoreMissingNextHop(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return fmt.Errorf("delete an unused nexthop object: %w", err)
}

// sendInBatches continues after a failure, and returns the first.
func (t *Table) sendInBatches(requests []rtnetlink.Request) (firstErr error) {
	for batch := range slices.Chunk(requests, maxBatchSize) {
		if err := t.socket.Send(batch...); firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}
