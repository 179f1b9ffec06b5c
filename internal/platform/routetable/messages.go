package routetable

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// maxBatchSize lets the socket's buffer hold an error for each request.
const maxBatchSize = 64

// maxRouteBytes holds the payload of any route.
const maxRouteBytes = 80

// sendRoutes adds or deletes, by kind, those of routes that isSkipped, which may be
// nil, does not select. It returns those that failed, in order, and the first error.
func (t *Table) sendRoutes(kind uint16, routes []Route, isSkipped func(Route) bool) (failed []Route, firstErr error) {
	action, flags := "add", uint16(unix.NLM_F_CREATE|unix.NLM_F_REPLACE)
	if kind == unix.RTM_DELROUTE {
		action, flags = "delete", 0
	}
	var batch []rtnetlink.Request
	for index, route := range routes {
		if isSkipped == nil || !isSkipped(route) {
			batch = append(batch, rtnetlink.Request{Kind: kind, Flags: flags, Payload: route.encodePayload(), HandleError: func(err error) error {
				if kind == unix.RTM_DELROUTE && errors.Is(err, unix.ESRCH) {
					return nil
				}
				failed = append(failed, route)
				return fmt.Errorf("%s the route to %s: %w", action, route.Prefix, err)
			}})
		}
		if isLast := index == len(routes)-1; len(batch) == maxBatchSize || (isLast && len(batch) > 0) {
			firstErr, batch = cmp.Or(firstErr, t.socket.Send(batch...)), batch[:0]
		}
	}
	return failed, firstErr
}

func getFamily(address netip.Addr) uint8 {
	if address.Is6() {
		return unix.AF_INET6
	}
	return unix.AF_INET
}

func (r Route) encodePayload() []byte {
	var family, scope, routeType uint8 = getFamily(r.Prefix.Addr()), unix.RT_SCOPE_UNIVERSE, unix.RTN_UNICAST
	if r.DeviceIndex == 0 {
		routeType = unix.RTN_BLACKHOLE
	} else if !r.Gateway.IsValid() {
		scope = unix.RT_SCOPE_LINK
	}
	payload := append(make(rtnetlink.Attributes, 0, maxRouteBytes), family, uint8(r.Prefix.Bits()), 0, 0, uint8(r.getTable()), Protocol, scope, routeType, 0, 0, 0, 0).
		Add(unix.RTA_DST, r.Prefix.Addr().AsSlice()).AddUint32(unix.RTA_PRIORITY, uint32(r.getMetric()))
	if r.NextHopID != 0 {
		return payload.AddUint32(routeNextHopID, r.NextHopID)
	}
	payload = payload.AddUint32(unix.RTA_OIF, uint32(r.DeviceIndex))
	switch {
	case !r.Gateway.IsValid():
		return payload
	case r.Gateway.Is4() == r.Prefix.Addr().Is4():
		return payload.Add(unix.RTA_GATEWAY, r.Gateway.AsSlice())
	default:
		return payload.Add(unix.RTA_VIA, append(binary.NativeEndian.AppendUint16(nil, unix.AF_INET6), r.Gateway.AsSlice()...))
	}
}

// kernelRoute is a route of any program.
type kernelRoute struct {
	Route
	table, metric       int
	protocol, routeType uint8
	// defaultDeviceIndexes holds the interface of each next hop of a default route.
	defaultDeviceIndexes []int
}

// parseRoute returns an invalid Prefix for a default route.
func parseRoute(payload []byte) kernelRoute {
	const viaFamilyBytes = 2
	attributes := rtnetlink.Attributes(payload[unix.SizeofRtMsg:])
	route := kernelRoute{table: int(payload[4]), metric: int(attributes.FindUint32(unix.RTA_PRIORITY)), protocol: payload[5], routeType: payload[7]}
	route.Prefix, route.IsExported = netip.PrefixFrom(attributes.FindAddress(unix.RTA_DST), int(payload[1])), route.table == ExportTable
	route.Gateway, route.NextHopID, route.IsHostRoute = attributes.FindAddress(unix.RTA_GATEWAY), attributes.FindUint32(routeNextHopID), route.table == HostTable
	if via := attributes.Find(unix.RTA_VIA); len(via) > viaFamilyBytes {
		route.Gateway, _ = netip.AddrFromSlice(via[viaFamilyBytes:])
	}
	// The kernel attaches an IPv6 blackhole to the loopback interface.
	if route.routeType != unix.RTN_BLACKHOLE {
		route.DeviceIndex = int(attributes.FindUint32(unix.RTA_OIF))
	}
	if length := payload[1]; length == 0 && route.routeType == unix.RTN_UNICAST {
		route.defaultDeviceIndexes = []int{route.DeviceIndex}
		// A struct rtnexthop begins like an attribute, and its interface follows.
		for nextHop := range attributes.Find(unix.RTA_MULTIPATH).Values() {
			route.defaultDeviceIndexes = append(route.defaultDeviceIndexes, int(nextHop.GetUint32(0)))
		}
	}
	return route
}

// isDeviceRoute selects the routes to a network without a gateway. It excludes
// this package's routes, and the routes that each container's veth brings.
func (r kernelRoute) isDeviceRoute() bool {
	return r.isDirect() && r.Prefix.IsValid() && !r.Prefix.IsSingleIP() && !r.Prefix.Addr().IsLinkLocalUnicast()
}

// isDirect selects the routes without a gateway that other programs have in the main table.
func (r kernelRoute) isDirect() bool {
	return r.routeType == unix.RTN_UNICAST && !r.Gateway.IsValid() && r.DeviceIndex != 0 && r.protocol != Protocol && r.table == unix.RT_TABLE_MAIN
}
