package veth

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
	"ringlet/internal/platform/sysctl"
)

// sourceTableBase plus an interface's index is the container's routing table for the packets from its addresses.
const sourceTableBase = 8200

// GetGateway returns the containers' gateway in the family of address.
func GetGateway(address netip.Addr) netip.Addr {
	if address.Is4() {
		return netip.AddrFrom4([4]byte{169, 254, 1, 1})
	}
	return netip.AddrFrom16([16]byte{0xfe, 0x80, 15: 1})
}

// Route is a route of the container through the pair. A zero field has the kernel's default.
type Route struct {
	Destination                         netip.Prefix
	MTU, AdvertisedMSS, Priority, Table uint32
	// IsOptional lets another interface keep its route to Destination. Configure then sets IsSkipped.
	IsOptional, IsSkipped bool
}

func (r *Route) newRequest(index uint32) rtnetlink.Request {
	gateway, flags := GetGateway(r.Destination.Addr()), uint32(0)
	if gateway.Is4() {
		flags = unix.RTNH_F_ONLINK
	}
	payload := newRouteHeader(r.Destination.Masked(), unix.RT_SCOPE_UNIVERSE, flags).Add(unix.RTA_GATEWAY, gateway.AsSlice()).AddUint32(unix.RTA_OIF, index)
	if r.Priority != 0 {
		payload = payload.AddUint32(unix.RTA_PRIORITY, r.Priority)
	}
	if r.Table != 0 {
		payload = payload.AddUint32(unix.RTA_TABLE, r.Table)
	}
	if r.MTU != 0 || r.AdvertisedMSS != 0 {
		payload = payload.Add(unix.RTA_METRICS, newNested().AddUint32(unix.RTAX_MTU, r.MTU).AddUint32(unix.RTAX_ADVMSS, r.AdvertisedMSS))
	}
	return rtnetlink.Request{Kind: unix.RTM_NEWROUTE, Flags: createFlags, Payload: payload, HandleError: func(err error) error {
		if r.IsSkipped = r.IsOptional && errors.Is(err, unix.EEXIST); r.IsSkipped {
			return nil
		}
		return fmt.Errorf("add the route to %s: %w", r.Destination, err)
	}}
}

// CanHostUseIPv6 is CanUseIPv6 for the host's end.
func (p *Pair) CanHostUseIPv6() bool { return p.hostEnd.supportsIPv6 && !p.hostEnd.isIPv6Disabled }

// CanUseIPv6 reports whether both ends of a created pair accept IPv6 addresses.
func (p *Pair) CanUseIPv6() bool {
	if !p.CanHostUseIPv6() {
		return false
	}
	containerEnd, err := getLink(p.Namespace.Socket, p.hostEnd.peerIndex, "")
	return err == nil && !containerEnd.isIPv6Disabled
}

// Configure gives the container's end of a created pair its addresses, at most one
// of each family, and its routes. It then routes those addresses from the host.
func (p *Pair) Configure(addresses []netip.Addr, routes []Route) error {
	if err := p.configureContainerEnd(addresses, routes); err != nil {
		return fmt.Errorf("configure %s in %q with %s: %w", p.ContainerName, p.Namespace.Path, addresses, err)
	}
	if err := p.configureHostEnd(addresses); err != nil {
		return fmt.Errorf("configure the host's interface %s for %s: %w", p.HostName, addresses, err)
	}
	return nil
}

func (p *Pair) configureContainerEnd(addresses []netip.Addr, routes []Route) error {
	index := p.hostEnd.peerIndex
	otherRoutes, err := p.listMainRoutes()
	if err != nil {
		return err
	}
	takenPriorities := p.findTakenDestinations(otherRoutes)
	requests := make([]rtnetlink.Request, 0, 10)
	for _, address := range addresses {
		requests = append(requests, newAddressRequest(index, address), newNeighborRequest(index, GetGateway(address), p.HostMAC))
		if address.Is6() {
			requests = append(requests, newLocalRouteRequest(index, address))
		} else {
			// The plugin sbr adds an interface's routes again without RTNH_F_ONLINK, which needs a route to the gateway.
			gatewayRoute := newRouteHeader(ToHostPrefix(GetGateway(address)), unix.RT_SCOPE_LINK, 0).AddUint32(unix.RTA_OIF, index).AddUint32(unix.RTA_PRIORITY, sourceTableBase+index)
			requests = append(requests, newRequest("add the route to the gateway", unix.RTM_NEWROUTE, createFlags, gatewayRoute))
		}
	}
	for routeIndex := range routes {
		route := &routes[routeIndex]
		otherPriority, isTaken := takenPriorities[route.Destination]
		isConfigured := slices.ContainsFunc(routes[:routeIndex], func(earlier Route) bool {
			return earlier.Destination.Masked() == route.Destination && earlier.isInMainTable()
		})
		switch route.IsSkipped = route.IsOptional && (isTaken || isConfigured); {
		case !route.IsSkipped:
			requests = append(requests, route.newRequest(index))
		case !isConfigured && otherPriority < math.MaxUint32:
			// A route with a higher metric takes over if the other interface is deleted.
			fallback := Route{Destination: route.Destination, Priority: max(sourceTableBase+index, otherPriority+1)}
			requests = append(requests, fallback.newRequest(index))
		}
	}
	if err := p.Namespace.Socket.Send(requests...); err != nil {
		return err
	}
	for _, address := range addresses {
		if len(takenPriorities) > 0 {
			if err := p.addReplyRule(index, address, routes, otherRoutes); err != nil {
				return err
			}
		}
		destinations := []netip.Prefix{netip.PrefixFrom(address, 0)}
		if slices.ContainsFunc(routes, func(route Route) bool { return route.isDefaultFor(address) }) {
			if len(takenPriorities) == 0 {
				continue
			}
			destinations = p.listDivertedDestinations(address, otherRoutes)
		}
		if err := p.addSourceRule(index, address, sourceTableBase+index, destinations...); err != nil {
			return err
		}
	}
	return nil
}

func (r *Route) isInMainTable() bool { return r.Table == 0 || r.Table == unix.RT_TABLE_MAIN }

// isDefaultFor reports whether r is the container's preferred default route in the family of address.
func (r *Route) isDefaultFor(address netip.Addr) bool {
	return r.Destination.Bits() == 0 && r.Destination.Contains(address) && !r.IsSkipped && r.Priority == 0 && r.Table == 0
}

// addSourceRule sends the packets from address to destinations through the interface index. Replies would
// otherwise follow another interface's default route, and fail a reverse path filter.
func (p *Pair) addSourceRule(index uint32, address netip.Addr, table uint32, destinations ...netip.Prefix) error {
	var requests []rtnetlink.Request
	for _, destination := range destinations {
		route := Route{Destination: destination, Table: table}
		requests = append(requests, route.newRequest(index))
	}
	rule := newRuleHeader(getFamily(address), uint8(address.BitLen()), table).Add(unix.FRA_SRC, address.AsSlice())
	requests = append(requests, newRequest("add the routing rule", unix.RTM_NEWRULE, unix.NLM_F_CREATE, rule))
	return p.Namespace.Socket.Send(requests...)
}

func (p *Pair) deleteSourceRules(index uint32) error {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		// Only a pair with a source rule can have a reply rule.
		for _, table := range []uint32{sourceTableBase + index, replyTableBase + index} {
			err := p.Namespace.Socket.Send(newRequest("delete the routing rule", unix.RTM_DELRULE, 0, newRuleHeader(family, 0, table)))
			if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EOPNOTSUPP) {
				break
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// newRuleHeader returns a fib_rule_hdr that selects table.
func newRuleHeader(family, sourceLength uint8, table uint32) rtnetlink.Attributes {
	return append(newPayload([4]byte{family, 0, sourceLength}), 0, 0, 0, unix.FR_ACT_TO_TBL, 0, 0, 0, 0).AddUint32(unix.FRA_TABLE, table)
}

func (p *Pair) configureHostEnd(addresses []netip.Addr) error {
	index, hasIPv6 := p.hostEnd.index, slices.ContainsFunc(addresses, netip.Addr.Is6)
	if err := p.enableForwarding(hasIPv6); err != nil {
		return err
	}
	requests := make([]rtnetlink.Request, 0, 10)
	for _, address := range addresses {
		// The kernel destroys a namespace asynchronously, so the address's previous route may remain.
		route := newRouteHeader(ToHostPrefix(address), unix.RT_SCOPE_LINK, 0).AddUint32(unix.RTA_OIF, index)
		requests = append(requests, newNeighborRequest(index, address, p.ContainerMAC),
			newRequest("add the route", unix.RTM_NEWROUTE, unix.NLM_F_CREATE|unix.NLM_F_REPLACE, route))
	}
	return p.host.Send(append(requests, newActivationRequest(index))...)
}

// EnsureHostSource lets a host without a global IPv6 address connect to containers.
// It adds fallback to the loopback interface, as a deprecated address so that any other is preferred.
func (p *Pair) EnsureHostSource(fallback netip.Addr) error {
	const loopbackIndex, infiniteLifetime = 1, math.MaxUint32
	request := newAddressRequest(loopbackIndex, fallback)
	// A query, unlike a change, does not take the kernel's global lock.
	if p.host.Send(rtnetlink.Request{Kind: unix.RTM_GETADDR, Payload: request.Payload}) == nil {
		return nil
	}
	// This fails if the loopback interface is down or lacks IPv6.
	_ = p.host.Send(newLocalRouteRequest(loopbackIndex, fallback))
	request.Flags, request.Payload = unix.NLM_F_CREATE|unix.NLM_F_REPLACE, rtnetlink.Attributes(request.Payload).Add(unix.IFA_CACHEINFO, newPayload([4]byte{}, infiniteLifetime, 0, 0))
	if err := p.host.Send(request); !errors.Is(err, unix.EACCES) {
		return err
	}
	// IPv6 is disabled on the loopback interface. Forwarding to the container does not need it.
	return nil
}

// prepareHostIPv6 keeps the container from advertising itself as the host's router. If
// IPv6 is not used, that also spares the kernel a walk of its IPv6 routes.
func (p *Pair) prepareHostIPv6(isUsed bool) error {
	switch err := p.hostEnd.ignoreRouterAdvertisements(); {
	case err != nil || !p.hostEnd.supportsIPv6 || p.hostEnd.isIPv6Disabled:
		return err
	case !isUsed:
		return p.writeIPv6Setting("disable_ipv6", "1")
	}
	return p.host.Send(newNoLinkLocalRequest(p.hostEnd.index))
}

// ignoreRouterAdvertisements relies on neither disable_ipv6 nor forwarding, since a write to "all" replaces those.
func (l link) ignoreRouterAdvertisements() error {
	if !l.acceptsRouterAdvertisements {
		return nil
	}
	return sysctl.WriteValue("ipv6/conf/"+l.name+"/accept_ra", "0")
}

func (p *Pair) writeIPv6Setting(name, value string) error {
	return sysctl.WriteValue("ipv6/conf/"+p.HostName+"/"+name, value)
}

// enableForwarding also corrects the prediction of activateEnds.
func (p *Pair) enableForwarding(hasIPv6 bool) (err error) {
	if !p.hostEnd.forwardsIPv4 {
		err = errors.Join(sysctl.EnableIPv4Forwarding(), sysctl.WriteValue("ipv4/conf/"+p.HostName+"/forwarding", "1"))
	}
	if hasIPv6 == p.hostEnd.forwardsIPv6 {
		return err
	}
	if err = errors.Join(err, p.prepareHostIPv6(hasIPv6)); !hasIPv6 {
		return err
	}
	return errors.Join(err, p.writeIPv6Setting("disable_ipv6", "0"), sysctl.EnableIPv6Forwarding())
}
